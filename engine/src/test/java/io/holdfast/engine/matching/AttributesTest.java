package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createMassStatus;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import java.util.List;
import org.junit.jupiter.api.Test;

class AttributesTest {
    private static final int ORDER_COUNT = 3000;
    private static final String SEPARATOR = formatEntry(AttributeFormat.SEPARATOR_TAG, "");

    private final MatchingFixture fixture = new MatchingFixture(4);

    @Test
    void answersHaveThoseOfTheirRequestAndOtherReportsThoseOfTheOrder() {
        assertThat(fixture.submitRequests(
                        createBuy(0, "a", 5, 1).withAttributes("order").withAccount("A"),
                        createReplace(0, "b", "a", 0, 1).withAttributes("refused"),
                        createSell(1, "s", 1, 1),
                        createMassStatus(0, "r").withAttributes("status"),
                        createReplace(0, "c", "a", 4, 1).withAttributes("replace"),
                        createCancel(0, "d", "c")))
                .map(report -> report.attributes() + "/" + report.account())
                .containsExactly("order/A", "refused/A", "/", "/", "order/A", "status/A", "replace/A", "replace/A");
    }

    @Test
    void requestReplacesOnlyTheRegulatoryFieldsThatItHas() {
        String parties = formatEntry(453, "parties");
        assertThat(fixture.submitRequests(
                                createBuy(0, "a", 5, 1)
                                        .withAttributes(formatEntry(50, "desk")
                                                + SEPARATOR
                                                + formatEntry(526, "first")
                                                + parties),
                                createReplace(0, "b", "a", 4, 1).withAttributes(SEPARATOR + formatEntry(526, "second")),
                                createCancel(0, "c", "b").withAttributes(formatEntry(115, "hub")))
                        .getLast()
                        .attributes())
                .isEqualTo(formatEntry(115, "hub") + SEPARATOR + formatEntry(526, "second") + parties);
    }

    @Test
    void replaceKeepsEveryRegulatoryFieldOrIsRefused() {
        String routing = formatEntry(50, "r".repeat(237));
        String parties = formatEntry(453, "p".repeat(247)).repeat(4);
        String fittingId = formatEntry(526, "s".repeat(18));
        fixture.submitRequests(createBuy(0, "a", 5, 1).withAttributes(SEPARATOR + parties));

        List<TestReport> reports = fixture.submitRequests(
                createReplace(0, "b", "a", 4, 1).withAttributes(SEPARATOR + formatEntry(526, "s".repeat(19))),
                createReplace(0, "c", "a", 4, 1).withAttributes(routing + SEPARATOR + fittingId),
                createCancel(0, "d", "c"));

        MatchingFixture.assertReports(reports, "CANCEL_REJECT b 8/0 REGULATORY_FIELDS_LIMIT", "c 5/0", "d 4/4");
        assertThat(reports.getLast().attributes()).isEqualTo(routing + SEPARATOR + fittingId + parties);
    }

    @Test
    void reportOfCancelHasAllEntriesOfPartiesOrNone() {
        String parties = formatEntry(453, "p".repeat(247)).repeat(4) + formatEntry(453, "last");
        String cancelFields = formatEntry(50, "r".repeat(237)) + SEPARATOR + formatEntry(526, "s".repeat(100));
        fixture.submitRequests(createBuy(0, "a", 5, 1).withAttributes(SEPARATOR + parties));

        assertThat(fixture.submitRequests(createCancel(0, "b", "a").withAttributes(cancelFields)))
                .map(TestReport::attributes)
                .containsExactly(cancelFields + formatEntry(AttributeFormat.TRUNCATION_TAG, ""));
    }

    @Test
    void version3AcceptsRequestThatDisplacesRegulatoryFieldsAndMarksItAsTruncated() {
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, ClusterVersion.V3);
        String routing = formatEntry(50, "r".repeat(100));
        fixture.submitRequests(createBuy(0, "a", 5, 1).withAttributes(SEPARATOR + formatEntry(453, "p".repeat(200))));
        List<TestReport> reports = fixture.submitRequests(
                createReplace(0, "b", "a", 4, 1).withAttributes(routing),
                createCancel(0, "c", "b").withAttributes(routing));
        MatchingFixture.assertReports(reports, "b 5/0", "c 4/4");
        assertThat(reports)
                .map(TestReport::attributes)
                .containsOnly(routing + SEPARATOR + formatEntry(AttributeFormat.TRUNCATION_TAG, ""));
    }

    @Test
    void closeOfDayFreesTheirMemory() {
        for (int index = 0; index < ORDER_COUNT; index++) {
            fixture.submitRequests(createBuy(0, "o" + index, 1, 1 + index)
                    .withAccount("A")
                    .withAttributes("x".repeat(Messages.MAX_ATTRIBUTES_LENGTH)));
        }
        long usedBytes = fixture.getUsedBytes();
        fixture.engine.closeDay();
        fixture.finishBackgroundWork();

        assertThat(usedBytes).isGreaterThan(ORDER_COUNT * Messages.MAX_ATTRIBUTES_LENGTH);
        assertThat(fixture.getUsedBytes()).isLessThan(usedBytes / 20);
    }

    private static String formatEntry(int tag, String value) {
        return "" + (char) (tag & 0xFF) + (char) (tag >> Byte.SIZE) + (char) value.length() + value;
    }
}
