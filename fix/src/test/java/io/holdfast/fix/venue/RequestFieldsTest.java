package io.holdfast.fix.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixValidator;
import io.holdfast.fix.codec.Frames;
import io.holdfast.fix.codec.SessionRejectReason;
import io.holdfast.fix.codec.StandardDictionary;
import io.holdfast.fix.codec.StandardDictionary.Field;
import io.holdfast.fix.codec.StandardDictionary.Occurrence;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Adds each field that the standard defines for a request, one at a time, to a plain request. */
class RequestFieldsTest {
    private static final String TRANSACT_TIME = "60=20270107-14:30:00|";
    private static final Map<String, String> PLAIN_REQUESTS = Map.of(
            "D", Frames.ORDER + "1=ACC|59=0|",
            "F", "11=B|41=A|37=7|1=ACC|55=S|54=1|38=100|" + TRANSACT_TIME,
            "G", Frames.ORDER + "41=A0|37=7|1=ACC|59=0|",
            "q", "11=M|530=1|55=S|54=1|" + TRANSACT_TIME,
            "AF", "584=M|585=1|1=ACC|55=S|54=1|");

    /** The standard lets parties add values to these. */
    private static final Set<Integer> OPEN_ENUMERATION_TAGS = Set.of(65, 221, 233, 234, 336, 625);

    private final FixValidator validator = new FixValidator();
    private final RequestTranslator translator = new RequestTranslator();
    private final QuickFixOracle oracle = new QuickFixOracle();
    private final UnsafeBuffer request = StoredMessages.createBuffer();

    static List<Arguments> listRequests() throws Exception {
        List<Arguments> requests = new ArrayList<>();
        for (FixVersion version : Frames.VERSIONS) {
            new StandardDictionary(version.name().replace("_", "") + ".xml")
                    .getMessages()
                    .forEach((msgType, fields) -> {
                        if (PLAIN_REQUESTS.containsKey(msgType)) {
                            requests.add(Arguments.of(version, msgType, StandardDictionary.listOccurrences(fields)));
                        }
                    });
        }
        assertThat(requests).hasSize(13);
        return requests;
    }

    @ParameterizedTest(name = "{0} {1}")
    @MethodSource("listRequests")
    void refusesEveryFieldThatSpecificationDoesNotList(FixVersion version, String msgType, List<Occurrence> occurrences)
            throws IOException {
        Set<Integer> ignoredTags = readIgnoredTags();
        String plainFields = PLAIN_REQUESTS.get(msgType);
        for (Occurrence occurrence : occurrences) {
            Field field = occurrence.field();
            if (("|" + plainFields).contains("|" + field.tag() + "=")) {
                continue;
            }
            String addedFields = occurrence.encoder().apply(field.getSampleValue());
            FixMessage message = Frames.parseMessage(msgType, plainFields + addedFields);
            assertThat(validator.validate(message, version)).as(addedFields).isNull();

            translator.translate(message, 1, 1, Reason.NONE, request, 0);

            boolean isIgnored = ignoredTags.contains(field.tag());
            assertThat(StoredMessages.decodeRequest(request).refusal())
                    .as(addedFields)
                    .isEqualTo(isIgnored ? Reason.NONE : Reason.UNSUPPORTED_INSTRUCTION);
            if (!isIgnored) {
                String answer = oracle.encodeAndValidate(StoredMessages.createRefusal(request), version, "");
                String namedTag = answer.replaceAll(".*\\|58=Unsupported field or value: tag (\\d+)\\|.*", "$1");
                assertThat("|" + addedFields).contains("|" + namedTag + "=");
            }
        }
    }

    @ParameterizedTest(name = "{0} {1}")
    @MethodSource("listRequests")
    void rejectsOnlyUndefinedValuesOfEnumeratedFields(
            FixVersion version, String msgType, List<Occurrence> occurrences) {
        for (Occurrence occurrence : occurrences) {
            Field field = occurrence.field();
            if (field.values().isEmpty()
                    || field.type().equals("BOOLEAN")
                    || OPEN_ENUMERATION_TAGS.contains(field.tag())) {
                continue;
            }
            List<String> candidates = new ArrayList<>(field.values());
            candidates.addAll(
                    field.type().equals("INT") ? List.of("0", "4", "9", "98", "-1") : List.of("0", "4", "9", "Z", "~"));
            for (String value : candidates) {
                String fields = occurrence.encoder().apply(value);
                // A field that passes leaves only the fault that the request's required fields are missing.
                assertThat(validator.validate(Frames.parseMessage(msgType, fields), version))
                        .as(fields)
                        .isEqualTo(
                                field.values().contains(value)
                                        ? SessionRejectReason.REQUIRED_TAG_MISSING
                                        : SessionRejectReason.VALUE_IS_INCORRECT);
            }
        }
    }

    /** Reads the table that brokers rely on, so that it cannot differ from the code. */
    private static Set<Integer> readIgnoredTags() throws IOException {
        return Files.readAllLines(Path.of("../docs/fix-spec.md")).stream()
                .dropWhile(line -> !line.startsWith("| ignored fields"))
                .takeWhile(line -> line.startsWith("|"))
                .flatMap(line -> Pattern.compile("\\d+").matcher(line).results())
                .map(match -> Integer.valueOf(match.group()))
                .collect(Collectors.toSet());
    }
}
