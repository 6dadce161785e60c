package io.holdfast.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.DayId;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.BusinessRejectEncoder;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NumberedRunEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** On day 0, the GTC order 1 is entered as A and replaced by B. A later day has a refused status request for A. */
class AuditCommandTest {
    private static final int DAY_COUNT = 31;

    private final List<Item> items = new ArrayList<>();
    private CloseTimes closeTimes = CloseTimes.UNKNOWN;
    private List<DataLosses.Loss> laterLosses = List.of();
    private int firstDayNumber;
    private boolean isDropCopy;
    private long definitionTimeNs = 1;

    private record Item(int dayNumber, UnsafeBuffer message) {}

    AuditCommandTest() {
        addReport(0, RequestType.NEW_ORDER, '0', "A", "");
        addReport(0, RequestType.REPLACE, '5', "B", "A");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 8, 30})
    void followsClOrdIdThatWasReplacedOnEarlierDate(int dayNumber) {
        addStatusReject(dayNumber);
        addReport(dayNumber, RequestType.NONE, 'F', "B", "");

        assertThat(listMsgTypes(dayNumber, "--order-id=1")).containsExactlyInAnyOrder("j", "8");
        assertThat(listMsgTypes(dayNumber, "--cl-ord-id=A")).containsExactlyInAnyOrder("j", "8");
        assertThat(listMsgTypes(dayNumber, "--cl-ord-id=B")).containsExactlyInAnyOrder("j", "8");
    }

    @Test
    void selectsRejectOfOrderWithoutReportOnTheDate() {
        addStatusReject(1);

        assertThat(listMsgTypes(1, "--order-id=1")).containsExactly("j");
    }

    @Test
    void omitsRejectAfterTheCloseThatFreedItsClOrdId() {
        addReport(1, RequestType.NONE, 'F', "B", "").ordStatus((byte) '2');
        addStatusReject(2);

        assertThatThrownBy(() -> listMsgTypes(2, "--order-id=1")).hasMessageContaining("no stored report");
    }

    @Test
    void followsOrderThatEndedBetweenCloseAndDelayedSeal() {
        closeTimes = new CloseTimes(Map.of(createDayId(0), TimeUnit.HOURS.toNanos(15)));
        addReport(1, RequestType.NONE, 'F', "B", "").ordStatus((byte) '2').transactTimeNs(TimeUnit.HOURS.toNanos(16));
        addStatusReject(1);

        assertThat(listMsgTypes(1, "--order-id=1")).containsExactlyInAnyOrder("j", "8");
    }

    @Test
    void omitsRejectBetweenCloseAndDelayedSeal() {
        closeTimes = new CloseTimes(Map.of(createDayId(0), TimeUnit.HOURS.toNanos(15)));
        addReport(0, RequestType.NONE, 'F', "B", "").ordStatus((byte) '2');
        addStatusReject(1).transactTimeNs(TimeUnit.HOURS.toNanos(16));

        assertThatThrownBy(() -> listMsgTypes(1, "--order-id=1")).hasMessageContaining("no stored report");
    }

    @Test
    void namesDoubtIfTheDayOfTheReplaceIsMoved() {
        firstDayNumber = 1;
        addStatusReject(30);
        addReport(30, RequestType.NONE, 'F', "B", "");

        for (String option : List.of("--order-id=1", "--cl-ord-id=A", "--cl-ord-id=B")) {
            assertThatThrownBy(() -> listMsgTypes(30, option)).hasMessageContaining("ClOrdID from before day 1");
        }
    }

    @Test
    void endsSearchAtTheAcknowledgementOfTheSelectedOrder() {
        firstDayNumber = 1;
        addReport(20, RequestType.NEW_ORDER, '0', "C", "").orderId(2);
        addStatusReject(30);
        addReport(30, RequestType.NONE, 'F', "C", "").orderId(2);

        assertThat(listMsgTypes(30, "--order-id=2")).containsExactly("8");
        assertThat(listMsgTypes(30, "--cl-ord-id=C")).containsExactly("8");
    }

    @Test
    void printsRejectOfClOrdIdThatNoDayHas() {
        addStatusReject(30, "UNKNOWN");

        assertThat(listMsgTypes(30, "--cl-ord-id=UNKNOWN")).containsExactly("j");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namesDoubtOnlyForReportsFromBeforeClusterVersion3(boolean isCopy) {
        isDropCopy = isCopy;
        definitionTimeNs = 0;
        addReport(1, RequestType.CANCEL, '4', "C", "B")
                .sessionId(isCopy ? 1 : 0)
                .lastPrice(Receipt.NONE);

        assertThat(listMsgTypes(0, "--order-id=1")).containsExactly("8", "8");
        assertThatThrownBy(() -> listMsgTypes(1, "--order-id=1")).hasMessageContaining("before cluster version 4");
    }

    @Test
    void namesDoubtForRunOfClusterVersion3WithoutSkippedNumbers() {
        UnsafeBuffer run = addItem(0);
        new NumberedRunEncoder()
                .wrapAndApplyHeader(run, 0, new MessageHeaderEncoder())
                .firstSeqNum(2)
                .firstReportIndex(1)
                .reportCount(2)
                .lastReportIndex(2);
        assertThat(listMsgTypes(0, "--order-id=1")).containsExactly("8", "8");

        new MessageHeaderEncoder().wrap(run, 0).version(ClusterVersion.V3);

        assertThatThrownBy(() -> listMsgTypes(0, "--order-id=1")).hasMessageContaining("before cluster version 4");
    }

    @Test
    void namesLossOfTheNextDayOnlyIfItMayIncludeACloseOnTheDate() {
        laterLosses = List.of(new DataLosses.Loss(/* dayNumber= */ 1, 5, 6, /* firstEpochDay= */ 1));
        assertThat(listMsgTypes(0, "--order-id=1")).containsExactly("8", "8");

        laterLosses = List.of(new DataLosses.Loss(/* dayNumber= */ 1, 5, 6, /* firstEpochDay= */ 0));
        for (String option : List.of("--order-id=1", "--cl-ord-id=LOST")) {
            assertThatThrownBy(() -> listMsgTypes(0, option)).hasMessageContaining("the cluster has lost");
        }
    }

    private List<String> listMsgTypes(int dayNumber, String option) {
        AuditCommand command = CommandLine.populateCommand(new AuditCommand(), "S1", option);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrintStream originalOutput = System.out;
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            command.printArchivedDate(new ItemArchive(), LocalDate.ofEpochDay(dayNumber));
        } finally {
            System.setOut(originalOutput);
        }
        return output.toString(UTF_8)
                .lines()
                .map(line -> line.replaceFirst(".*\\|35=(.).*", "$1"))
                .toList();
    }

    private ReportEncoder addReport(
            int dayNumber, RequestType type, char execType, String clOrdId, String origClOrdId) {
        return new ReportEncoder()
                .wrapAndApplyHeader(addItem(dayNumber), 0, new MessageHeaderEncoder())
                .requestType(type)
                .execType((byte) execType)
                .ordStatus((byte) '0')
                .side((byte) '1')
                .orderType(OrderType.LIMIT)
                .timeInForce(TimeInForce.GOOD_TILL_CANCEL)
                .orderId(1)
                .lastPrice(Receipt.packReceipt(TimeUnit.DAYS.toNanos(dayNumber), /* gatewayIndex= */ 1))
                .transactTimeNs(TimeUnit.DAYS.toNanos(dayNumber))
                .clOrdId(clOrdId)
                .origClOrdId(origClOrdId)
                .symbol("SYM");
    }

    private BusinessRejectEncoder addStatusReject(int dayNumber) {
        return addStatusReject(dayNumber, "A");
    }

    private BusinessRejectEncoder addStatusReject(int dayNumber, String clOrdId) {
        new NumberedRunEncoder()
                .wrapAndApplyHeader(addItem(dayNumber), 0, new MessageHeaderEncoder())
                .firstSeqNum(4)
                .lastReportIndex(2);
        return new BusinessRejectEncoder()
                .wrapAndApplyHeader(addItem(dayNumber), 0, new MessageHeaderEncoder())
                .transactTimeNs(TimeUnit.DAYS.toNanos(dayNumber))
                .refMsgType("H")
                .refId(clOrdId);
    }

    private static DayId createDayId(int dayNumber) {
        return new DayId(dayNumber, TimeUnit.HOURS.toNanos(24L * dayNumber + 17));
    }

    private UnsafeBuffer addItem(int dayNumber) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[512]);
        items.add(new Item(dayNumber, message));
        return message;
    }

    private final class ItemArchive implements Archive {
        @Override
        public List<ArchiveFile> findDays(LocalDate date) {
            return listFilesAfter((int) date.toEpochDay() - 1).subList(0, 1);
        }

        @Override
        public List<ArchiveFile> listFilesAfter(int dayNumber) {
            return IntStream.range(Math.max(firstDayNumber, dayNumber + 1), DAY_COUNT)
                    .mapToObj(number -> new ArchiveFile(createDayId(number), LocalDate.ofEpochDay(number), 0))
                    .toList();
        }

        @Override
        public boolean readDay(ArchiveFile file, SessionIdentities sessions, ItemDecoder.ItemHandler handler) {
            sessions.addIdentity(
                    0,
                    -1,
                    definitionTimeNs,
                    new SessionIdentity("S1", "VENUE", "F", FixVersion.FIX_4_4, isDropCopy, false));
            sessions.addIdentity(
                    1, -1, definitionTimeNs, new SessionIdentity("S2", "VENUE", "F", FixVersion.FIX_4_4, false, false));
            items.stream()
                    .filter(item -> item.dayNumber() == file.day().dayNumber())
                    .forEach(item -> handler.onItem(item.message(), /* isOfDay= */ true));
            return true;
        }

        @Override
        public ArchiveBlock readBlock(ArchiveFile file, BlockAddress address) {
            throw new UnsupportedOperationException();
        }

        @Override
        public DayCatalog getCatalog() {
            return new DayCatalog(listFilesAfter(-1), LocalDate.MAX, closeTimes);
        }

        @Override
        public List<DataLosses.Loss> listLaterLosses(LocalDate date) {
            return laterLosses;
        }

        @Override
        public void requireWholeDate(LocalDate date) {}
    }
}
