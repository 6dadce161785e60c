package io.holdfast.fix.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixValidator;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.Frames;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.SessionRejectReason;
import io.holdfast.fix.codec.StandardDictionary;
import io.holdfast.fix.codec.StandardDictionary.Occurrence;
import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.RegulatoryTags;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegulatoryFieldsTest {
    private static final String PARTIES = "453=2|448=LEI|447=D|452=1|802=1|523=DESK|803=2|448=C7|452=3|";
    private static final List<Integer> ALL_TAGS =
            IntStream.range(0, 6000).filter(RegulatoryTags::canBeKept).boxed().toList();

    private final QuickFixOracle oracle = new QuickFixOracle();
    private final UnsafeBuffer request = StoredMessages.createBuffer();
    private RequestTranslator translator = new RequestTranslator(() -> ClusterVersion.LATEST, List.of(376));

    @Test
    void reportHasDefaultAndConfiguredFieldsAndPartiesInStandardOrder() {
        String shuffledParties = PARTIES.replace("447=D|452=1|", "452=1|5001=X|447=D|");
        assertThat(echoFields("526=S|" + shuffledParties + "376=ALGO|528=A|377=Y|", FixVersion.FIX_4_4))
                .contains("|526=S|376=ALGO|528=A|" + PARTIES + "60=")
                .doesNotContain("|5001=", "|377=");
    }

    @Test
    void dropCopyOfOtherVersionGetsTheCounterparts() {
        assertThat(echoFields("526=S|528=P|" + PARTIES, FixVersion.FIX_4_2)).contains("|47=P|76=LEI|109=C7|60=");
        assertThat(echoFields("47=A|109=C7|", FixVersion.FIX_4_4)).contains("|528=A|453=1|448=C7|452=3|60=");
    }

    @Test
    void reportHasEnumeratedNumbersWithoutTheirLeadingZeros() {
        String parties = "453=1|448=007|452=03|802=1|523=01|803=002|";
        assertThat(echoFields(parties, FixVersion.FIX_4_4)).contains("|453=1|448=007|452=3|802=1|523=01|803=2|");
        assertThat(echoFields(parties, FixVersion.FIX_4_2)).contains("|109=007|");
    }

    @Test
    void everyValueOfEveryVersionPassesTheDictionaryOfEveryVersion() throws Exception {
        translator = new RequestTranslator(() -> ClusterVersion.LATEST, ALL_TAGS);
        for (FixVersion version : Frames.VERSIONS) {
            StandardDictionary dictionary =
                    new StandardDictionary(version.name().replace("_", "") + ".xml");
            for (Occurrence occurrence : StandardDictionary.listOccurrences(
                    Objects.requireNonNull(dictionary.getMessages().get("D")))) {
                List<String> values = occurrence.field().values();
                for (String value :
                        values.isEmpty() ? List.of(occurrence.field().getSampleValue()) : values) {
                    String fields = occurrence.encoder().apply(value);
                    if (fields.startsWith("453=")
                            || RegulatoryTags.isReportField(occurrence.field().tag(), version)) {
                        Frames.VERSIONS.forEach(recipientVersion -> echoFields(fields, recipientVersion));
                        assertThat(echoFields(fields, version)).contains("|" + fields);
                    }
                }
            }
        }
    }

    @Test
    void orderWithoutThemHasNoSeparator() {
        assertThat(translate("D", Frames.ORDER + "526=S|") - translate("D", Frames.ORDER))
                .isEqualTo(2 * AttributeFormat.ENTRY_HEADER_LENGTH + 1);
    }

    @Test
    void requestKeepsAllPartiesOrIsRefused() {
        for (int idLength = 1; idLength <= 300; idLength++) {
            for (int partyCount : new int[] {1, 3, 12}) {
                String parties = "453=" + partyCount + "|"
                        + ("448=" + "P".repeat(idLength) + "|447=D|452=3|802=1|523=DESK|803=2|").repeat(partyCount);
                String answer = echoFields("526=S|" + parties, FixVersion.FIX_4_4);
                if (idLength <= (partyCount == 12 ? 57 : 252)) {
                    assertThat(answer).contains(parties).doesNotContain("limit");
                    assertThat(String.join("|", listStoredFields()) + "|").isEqualTo("526=S|" + parties);
                } else {
                    assertThat(answer)
                            .contains("|58=Regulatory fields exceed the limit of "
                                    + AttributeFormat.MAX_REGULATORY_LENGTH);
                }
            }
        }
    }

    @Test
    void refusalNamesItsTagBesideAnyAmountOfRegulatoryFields() {
        for (int length = 1; length <= 252; length++) {
            String fields = "526=" + "S".repeat(length) + "|453=4|" + ("448=" + "P".repeat(200) + "|").repeat(4);
            assertThat(echoFields(fields + "18=G|", FixVersion.FIX_4_4)).contains(": tag 18|");
        }
    }

    @Test
    void refusedTagIsNoRoutingField() {
        int length = translate("G", "41=Z|" + Frames.ORDER + "18=G|");
        // The attributes have 8 bytes, and start with the separator.
        assertThat(request.getStringWithoutLengthAscii(length - 10, 5)).isEqualTo("\b\0\0\0\0");
    }

    @Test
    void faultOfAReplacePrecedesTheRateLimit() {
        translator.translate(
                Frames.parseMessage("G", "41=Z|" + Frames.ORDER + "526=" + "S".repeat(253) + "|"),
                1,
                1,
                Reason.THROTTLED,
                request,
                0);
        assertThat(StoredMessages.decodeRequest(request).refusal()).isEqualTo(Reason.REGULATORY_FIELDS_LIMIT);
    }

    @Test
    void repeatedKeptTagIsRejected() {
        translator = new RequestTranslator(() -> ClusterVersion.LATEST, List.of(5001));
        assertThat(translate("D", Frames.ORDER + "5001=A|5002=A|5002=B|")).isPositive();
        assertThat(translate("D", Frames.ORDER + "5001=A|5001=B|")).isEqualTo(RequestTranslator.REJECTED);
        assertThat(translator.getRejectReason()).isEqualTo(SessionRejectReason.TAG_APPEARS_MORE_THAN_ONCE);
        assertThat(translator.getRefTag()).isEqualTo(5001);
    }

    @Test
    void mifidFieldsAreStoredAndReachOnlyARecipientThatAcceptsThem() {
        String parties = "453=2|448=5493001KJTIIGC8Y1R12|447=N|452=3|448=1234|447=P|452=122|2376=22|802=1|523=A|";
        String mifidFields = "1724=5|2593=2|2594=2|2595=Y|2594=4|2595=Y|";
        FixMessage order = Frames.parseMessage(
                "D", Frames.ORDER + parties.replace("452=122|2376=22", "2376=022|452=122") + mifidFields);

        assertThat(new FixValidator().validate(order, FixVersion.FIX_4_4)).isNull();
        assertThat(new FixValidator().validate(order, FixVersion.FIX_5_0_SP2)).isNull();
        assertThat(new FixValidator().validate(order, FixVersion.FIX_4_2)).isNotNull();
        assertThat(echoFields(parties + mifidFields, FixVersion.FIX_5_0_SP2))
                .contains("|453=2|448=5493001KJTIIGC8Y1R12|452=3|448=1234|802=1|523=A|60=");
        assertThat(echoFields(parties + mifidFields, FixVersion.FIX_4_2)).contains("|109=5493001KJTIIGC8Y1R12|60=");
        assertThat(String.join("|", listStoredFields()) + "|")
                .isEqualTo("1724=5|" + parties + mifidFields.replace("1724=5|", ""));

        translator.translate(order, 1, 1, Reason.NONE, request, 0);
        assertThat(StoredMessages.decodeRequest(request).refusal()).isEqualTo(Reason.NONE);
        FixWriter writer = new FixWriter();
        UnsafeBuffer output = new UnsafeBuffer(new byte[FixWriter.MAX_ENCODED_LENGTH]);
        writer.begin(output, 0, new SessionHeader(FixVersion.FIX_4_4, "V", "B"), MsgTypes.EXECUTION_REPORT, 2, 0);
        new ReportEncoder()
                .writeFields(writer, StoredMessages.createRefusal(request), 0, FixVersion.FIX_4_4, true, null);
        assertThat(Frames.toText(output, 0, writer.finish())).contains("|" + mifidFields + parties + "60=");
    }

    @Test
    void mifidFieldsAreRejectedBeforeClusterVersion5() {
        translator = new RequestTranslator(() -> ClusterVersion.V4, List.of());

        Map.of("453=1|448=1|447=P|", 447, "453=1|448=1|452=122|", 452, "1724=5|", 1724, "2593=1|2594=2|", 2593)
                .forEach((fields, tag) -> {
                    assertThat(translate("D", Frames.ORDER + fields)).isEqualTo(RequestTranslator.REJECTED);
                    assertThat(translator.getRefTag()).isEqualTo(tag);
                });
        assertThat(translate("D", Frames.ORDER + PARTIES)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"18=1 6|, 18=6|, 18", "111=010.0|526=S|, 111=10|526=S|, 111", "59=3|110=20|, 110=20|, 110"})
    void orderTermsAreEchoedInEveryVersionAndRefusedBeforeClusterVersion5(String fields, String expectedEcho, int tag) {
        Frames.VERSIONS.forEach(version -> echoFields(fields, version));
        assertThat(echoFields(fields, FixVersion.FIX_4_4)).contains("|" + expectedEcho);
        assertThat(StoredMessages.decodeRequest(request).refusal()).isEqualTo(Reason.NONE);

        translator = new RequestTranslator(() -> ClusterVersion.V4, List.of());
        assertThat(echoFields(fields, FixVersion.FIX_4_4))
                .contains("|103=11|", ": tag " + tag + "|")
                .doesNotContain("|" + tag + "=");
    }

    @ParameterizedTest
    @CsvSource({
        "18=6 G|, 18",
        "59=3|18=6|, 18",
        "59=4|111=10|, 111",
        "111=0|, 111",
        "59=2|18=6|, 18",
        "59=7|111=10|, 111",
        "111=2.5|, 111",
        "110=20|, 110",
        "59=3|110=101|, 110"
    })
    void orderTermThatCannotBeHonouredIsRefused(String fields, int tag) {
        assertThat(echoFields(fields, FixVersion.FIX_4_4)).contains("|103=11|", ": tag " + tag + "|");
    }

    @Test
    void hiddenOrderAttributeIsRejected() {
        FixMessage order = Frames.parseMessage("D", Frames.ORDER + "2593=1|2594=9|2595=Y|");

        assertThat(new FixValidator().validate(order, FixVersion.FIX_4_4))
                .isEqualTo(SessionRejectReason.VALUE_IS_INCORRECT);
    }

    private List<String> listStoredFields() {
        return RegulatoryFieldWriter.listFields(new ReportDecoder()
                .wrapAndApplyHeader(StoredMessages.createRefusal(request), 0, new MessageHeaderDecoder()));
    }

    private String echoFields(String fields, FixVersion recipientVersion) {
        assertThat(translate("D", Frames.ORDER + fields)).isPositive();
        return oracle.encodeAndValidate(StoredMessages.createRefusal(request), recipientVersion, "");
    }

    private int translate(String msgType, String fields) {
        return translator.translate(Frames.parseMessage(msgType, fields), 1, 1, Reason.NONE, request, 0);
    }
}
