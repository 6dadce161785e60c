package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Session 0 has the open orders A, replaced twice, and B, and the cancelled orders C and D. */
class OpenOrderScannerTest {
    private final MatchingFixture fixture = new MatchingFixture(2);
    private final List<TestReport> items = new ArrayList<>();

    @BeforeEach
    void enterOrders() {
        enterChain("A");
        fixture.submitRequests(
                createBuy(0, "B", 10, 5),
                createBuy(0, "C", 10, 5),
                createBuy(0, "D", 10, 5),
                createBuy(1, "FOREIGN", 10, 5),
                createCancel(0, "C1", "C"),
                createCancel(1, "FOREIGN1", "FOREIGN"),
                createCancel(0, "D1", "D"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 100})
    void listsEachClOrdIdOfTheOpenOrdersAndThenOfTheFinishedOnes(int pageSize) {
        assertThat(finishScan(0, pageSize)).containsExactly("A2", "A2 A", "A2 A1", "B", "D1", "D1 D", "C1", "C1 C");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void missesNoClOrdIdOfAnOrderThatIsReplacedBetweenPages(int pageSize) {
        long cursor = fixture.scanPage(0, 0, pageSize, items);
        fixture.submitRequests(createReplace(0, "A3", "A2", 10, 5));

        finishScan(cursor, 1);

        assertThat(items).map(TestReport::origClOrdId).containsOnlyOnce("A", "A1", "A2");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void continuesBehindAnOrderThatFinishesBetweenPages(int pageSize) {
        long cursor = fixture.scanPage(0, 0, pageSize, items);
        fixture.submitRequests(createCancel(0, "A3", "A2"));

        assertThat(finishScan(cursor, 1)).containsSequence("B", "A3", "A3 A", "A3 A1", "A3 A2", "D1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void listsNothingOfAnotherSessionThatReusesTheHandlesAfterAClose(int pageSize) {
        long cursor = fixture.scanPage(0, 0, pageSize, items);
        items.clear();
        fixture.engine.closeDay();
        fixture.finishBackgroundWork();
        for (int index = 0; index < 10; index++) {
            fixture.submitRequests(createBuy(1, "N" + index, 10, 5), createCancel(1, "M" + index, "N" + index));
        }

        assertThat(finishScan(cursor, 1)).isEmpty();
    }

    private void enterChain(String clOrdId) {
        fixture.submitRequests(
                createBuy(0, clOrdId, 10, 5),
                createReplace(0, clOrdId + 1, clOrdId, 10, 5),
                createReplace(0, clOrdId + 2, clOrdId, 10, 5));
    }

    /** Returns the ClOrdID and the OrigClOrdID of every item so far. */
    private List<String> finishScan(long firstCursor, int pageSize) {
        long cursor = firstCursor;
        do {
            cursor = fixture.scanPage(0, cursor, pageSize, items);
        } while (cursor != 0);
        return items.stream()
                .map(item -> (item.clOrdId() + " " + item.origClOrdId()).strip())
                .toList();
    }
}
