package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static io.holdfast.engine.TestMessages.encodeItems;
import static io.holdfast.engine.TestMessages.encodeSession;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommitDefinitionsEncoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SetFirmBlockedEncoder;
import io.holdfast.protocol.sbe.StageDefinitionsEncoder;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Changes of definitions, alone and as atomic sets. Session S0 of firm F is logged on. */
class ChangeSetTest {
    private static final byte[] TO_DROP_COPY = encodeSession("S0", "F", definition -> definition.dropCopy(Flag.TRUE));
    private static final byte[] TO_OTHER_FIRM = encodeSession("S0", "G", _ -> {});
    private static final byte[] TO_FIX_4_2 =
            encodeSession("S0", "F", definition -> definition.fixVersion(FixVersion.FIX_4_2));

    private final EngineFixture fixture = new EngineFixture(1);
    private final Engine engine = fixture.engine;
    private final TestSession session = fixture.addSession("F");

    @BeforeEach
    void logOn() {
        session.logOn(PRIMARY);
    }

    static List<Arguments> listConflictsWithOrders() {
        return List.of(
                Arguments.of(DefinitionConflict.DROP_COPY_WITH_ORDERS, TO_DROP_COPY),
                Arguments.of(DefinitionConflict.FIRM_WITH_ORDERS, TO_OTHER_FIRM),
                Arguments.of(DefinitionConflict.IDENTITY_WITH_ORDERS, TO_FIX_4_2),
                Arguments.of(
                        DefinitionConflict.IDENTITY_WITH_ORDERS,
                        new String(encodeSession("S0", "F", _ -> {}), ISO_8859_1)
                                .replace("VENUE", "OTHER")
                                .getBytes(ISO_8859_1)),
                Arguments.of(DefinitionConflict.TICK_SIZE_WITH_ORDERS, encodeTickSize(Messages.PRICE_SCALE / 2)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listConflictsWithOrders")
    void appliesNoRowWhileOrderRestsThatArrivedAfterStaging(DefinitionConflict conflict, byte[] row) {
        stageRows(1, 0, encodeNewSessions(0, 30));
        stageRows(1, 30, row);
        session.sendOrders(1);

        assertThat(commitRows(1, 31)).isEqualTo(CommandOutcome.CONFLICT);
        assertThat(fixture.applyOperatorCommand(row)).isEqualTo(CommandOutcome.CONFLICT);
        assertThat(checkRows(encodeNewSessions(0, 1)[0], row)).containsExactly(DefinitionConflict.NONE, conflict);
        assertThat(engine.getSessions().getDirectoryVersion()).isOne();

        fixture.applyOperatorCommand(TestMessages.encodeCancelFirmOrders("F"));
        fixture.finishBackgroundWork();
        session.close(2, 2);
        closeDay();
        stageRows(2, 0, encodeNewSessions(0, 1)[0], row);
        assertThat(commitRows(2, 2)).isEqualTo(CommandOutcome.OK);
        assertThat(engine.getSessions().getSessionCount()).isEqualTo(2);
    }

    @Test
    void refusesOnlyNewIdentityForSessionThatIsLoggedOnWithoutOrders() {
        assertThat(checkRows(TO_DROP_COPY, TO_OTHER_FIRM, TO_FIX_4_2, encodeTickSize(0)))
                .containsExactly(
                        DefinitionConflict.NONE,
                        DefinitionConflict.NONE,
                        DefinitionConflict.IDENTITY_WHILE_LOGGED_ON,
                        DefinitionConflict.INVALID);
    }

    @Test
    void keepsFirmAndKindUntilTheCloseOfADayWithATrade() {
        TestSession seller = fixture.addSession("H");
        seller.logOn(PRIMARY);
        session.sendOrder(TimeInForce.GOOD_TILL_CANCEL);
        closeDay();
        seller.sendOrders(1, TestSession.SELL, 1);
        session.close(2, 2);

        assertThat(checkRows(TO_OTHER_FIRM, TO_DROP_COPY)).containsOnly(DefinitionConflict.ORDERS_OF_THE_DAY);
        closeDay();
        assertThat(checkRows(TO_OTHER_FIRM, TO_DROP_COPY)).containsOnly(DefinitionConflict.NONE);
    }

    @Test
    void movesToAnotherFirmOnlyWithDeliveredReportsAndDoesNotResendThem() {
        session.sendOrders(1);
        session.close(1, 1);
        closeDay();
        assertThat(checkRows(TO_OTHER_FIRM)).containsExactly(DefinitionConflict.FIRM_WITH_REPORTS);

        session.logOn(PRIMARY);
        assertThat(session.resendAll()).hasSize(2);
        session.close(2, 2);
        assertThat(fixture.applyOperatorCommand(TO_OTHER_FIRM)).isEqualTo(CommandOutcome.OK);

        session.logOn(PRIMARY);
        assertThat(session.resendAll()).isEmpty();
        session.sendOrders(1);
        session.sendWatermark(3, 2);
        assertThat(session.resendAll()).singleElement().asString().endsWith("=3");
    }

    @Test
    void keepsASessionInABlockedFirm() {
        assertThat(fixture.applyOperatorCommand(TestMessages.encodeMessage(buffer -> new SetFirmBlockedEncoder()
                        .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                        .blocked(Flag.TRUE)
                        .firm("F")
                        .limit())))
                .isEqualTo(CommandOutcome.OK);

        assertThat(checkRows(TO_OTHER_FIRM)).containsExactly(DefinitionConflict.FIRM_BLOCKED);
    }

    @Test
    void replaysRedefinitionOfVersion1AndLetsOperatorUndoIt() {
        EngineFixture released = new EngineFixture(1, EngineConfig.forSimulation(), ClusterVersion.V1);
        TestSession trader = released.addSession("F");
        trader.logOn(PRIMARY);
        trader.sendOrders(1);

        assertThat(released.applyOperatorCommand(TO_DROP_COPY)).isEqualTo(CommandOutcome.OK);
        released.applyCommands(TestMessages.encodeActivation(ClusterVersion.V2));
        assertThat(released.applyOperatorCommand(encodeSession("S0", "F", _ -> {})))
                .isEqualTo(CommandOutcome.OK);
    }

    @Test
    void commitsThousandsOfRowsInBoundedStepsAfterRestoreDuringStaging() {
        for (int rowIndex = 0; rowIndex < 2000; rowIndex += 25) {
            assertThat(stageRows(1, rowIndex, encodeNewSessions(rowIndex, 25))).isEqualTo(CommandOutcome.OK);
            if (rowIndex == 1000) {
                assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
            }
        }
        assertThat(engine.getSessions().getSessionCount()).isOne();

        UnsafeBuffer entry = new UnsafeBuffer(encodeItems(TestMessages.encodeOperatorCommand(encodeCommit(1, 2000))));
        long index = engine.getAppliedIndex() + 1;
        for (boolean isFinished = false; !isFinished; ) {
            int sessionCount = engine.getSessions().getSessionCount();
            isFinished = engine.applyEntry(index, EngineFixture.getTimestampNs(index), entry, 0, entry.capacity());
            assertThat(engine.getSessions().getSessionCount() - sessionCount).isLessThan(100);
        }
        assertThat(engine.getSessions().findSessionId("NEW1999")).isEqualTo(2000);
    }

    @Test
    void appliesNoRowOfIncompleteOrReplacedChangeSet() {
        stageRows(1, 0, encodeNewSessions(0, 5));
        assertThat(stageRows(1, 10, encodeNewSessions(10, 5))).isEqualTo(CommandOutcome.NOT_FOUND);
        assertThat(commitRows(1, 15)).isEqualTo(CommandOutcome.NOT_FOUND);

        stageRows(2, 0, encodeNewSessions(100, 5));
        assertThat(stageRows(1, 5, encodeNewSessions(5, 5))).isEqualTo(CommandOutcome.NOT_FOUND);
        assertThat(commitRows(1, 5)).isEqualTo(CommandOutcome.NOT_FOUND);
        assertThat(engine.getSessions().getSessionCount()).isOne();

        assertThat(commitRows(2, 5)).isEqualTo(CommandOutcome.OK);
        assertThat(commitRows(2, 5)).isEqualTo(CommandOutcome.NOT_FOUND);
        assertThat(engine.getSessions().findSessionId("NEW100")).isOne();
        assertThat(engine.getSessions().getSessionCount()).isEqualTo(6);
    }

    @Test
    void refusesRowThatIsNoDefinition() {
        for (byte[] row : List.of(TestMessages.encodeCloseDay(0), Arrays.copyOf(TO_OTHER_FIRM, 20), new byte[0])) {
            assertThat(stageRows(1, 0, row)).isEqualTo(CommandOutcome.INVALID);
            assertThat(checkRows(row)).isEmpty();
        }
    }

    private void closeDay() {
        fixture.applyCommands(TestMessages.encodeCloseDay(0));
        fixture.finishBackgroundWork();
    }

    private List<DefinitionConflict> checkRows(byte[]... rows) {
        return engine.getVenue().checkDefinitions(new UnsafeBuffer(encodeItems(rows)), 0);
    }

    private CommandOutcome stageRows(long changeSetId, int firstRowIndex, byte[]... rows) {
        byte[] items = encodeItems(rows);
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        int length = new StageDefinitionsEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .changeSetId(changeSetId)
                .firstRowIndex(firstRowIndex)
                .putRows(items, 0, items.length)
                .limit();
        return fixture.applyOperatorCommand(Arrays.copyOf(buffer.byteArray(), length));
    }

    private CommandOutcome commitRows(long changeSetId, int rowCount) {
        return fixture.applyOperatorCommand(encodeCommit(changeSetId, rowCount));
    }

    private static byte[] encodeCommit(long changeSetId, int rowCount) {
        byte[] command = new byte[Messages.HEADER_LENGTH + CommitDefinitionsEncoder.BLOCK_LENGTH];
        new CommitDefinitionsEncoder()
                .wrapAndApplyHeader(new UnsafeBuffer(command), 0, new MessageHeaderEncoder())
                .changeSetId(changeSetId)
                .rowCount(rowCount);
        return command;
    }

    private static byte[][] encodeNewSessions(int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> encodeSession("NEW" + index, "G", _ -> {}))
                .toArray(byte[][]::new);
    }

    private static byte[] encodeTickSize(long tickSize) {
        byte[] row = TestMessages.encodeInstrument();
        new DefineInstrumentEncoder()
                .wrap(new UnsafeBuffer(row), Messages.HEADER_LENGTH)
                .tickSize(tickSize);
        return row;
    }
}
