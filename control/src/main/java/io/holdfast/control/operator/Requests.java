package io.holdfast.control.operator;

import io.holdfast.config.GatewayConfig;
import io.holdfast.platform.Generations;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CancelFirmOrdersEncoder;
import io.holdfast.protocol.sbe.CancelTradeEncoder;
import io.holdfast.protocol.sbe.CheckDefinitionsEncoder;
import io.holdfast.protocol.sbe.CloseDayEncoder;
import io.holdfast.protocol.sbe.CommitDefinitionsEncoder;
import io.holdfast.protocol.sbe.ConfirmBackupDamageEncoder;
import io.holdfast.protocol.sbe.ConfirmDiskEncoder;
import io.holdfast.protocol.sbe.DrainGatewayEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.ForceRecoveryEncoder;
import io.holdfast.protocol.sbe.ListClosedDaysEncoder;
import io.holdfast.protocol.sbe.ListCommitDelaysEncoder;
import io.holdfast.protocol.sbe.ListControlsEncoder;
import io.holdfast.protocol.sbe.ListFailoverDelaysEncoder;
import io.holdfast.protocol.sbe.ListHistoryEncoder;
import io.holdfast.protocol.sbe.ListInstrumentsEncoder;
import io.holdfast.protocol.sbe.ListNumberedMessagesEncoder;
import io.holdfast.protocol.sbe.ListReportsEncoder;
import io.holdfast.protocol.sbe.ListSessionsEncoder;
import io.holdfast.protocol.sbe.ListTradesEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.MoveSessionEncoder;
import io.holdfast.protocol.sbe.OperatorCommandEncoder;
import io.holdfast.protocol.sbe.PreloadSessionEncoder;
import io.holdfast.protocol.sbe.PurgeFirmReportsEncoder;
import io.holdfast.protocol.sbe.QueryCredentialsEncoder;
import io.holdfast.protocol.sbe.QueryGenerationsEncoder;
import io.holdfast.protocol.sbe.QueryNodeEncoder;
import io.holdfast.protocol.sbe.QueryQuarantineEncoder;
import io.holdfast.protocol.sbe.QuerySettingsEncoder;
import io.holdfast.protocol.sbe.RaiseGenerationsEncoder;
import io.holdfast.protocol.sbe.ReadArchivedSessionsEncoder;
import io.holdfast.protocol.sbe.ReadBackupEncoder;
import io.holdfast.protocol.sbe.RemoveArchivedDaysEncoder;
import io.holdfast.protocol.sbe.ReplaceSubscribersEncoder;
import io.holdfast.protocol.sbe.ResumeTradingEncoder;
import io.holdfast.protocol.sbe.SetFirmBlockedEncoder;
import io.holdfast.protocol.sbe.SetGatewayMembershipEncoder;
import io.holdfast.protocol.sbe.SetMatcherAddressEncoder;
import io.holdfast.protocol.sbe.SetSequenceNumbersEncoder;
import io.holdfast.protocol.sbe.StageDefinitionsEncoder;
import io.holdfast.protocol.sbe.StartBackupEncoder;
import io.holdfast.protocol.sbe.TakeSnapshotEncoder;
import io.holdfast.protocol.sbe.TransferLeadershipEncoder;
import java.nio.charset.StandardCharsets;
import java.util.function.ToIntBiFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the operator's messages. Each buffer holds exactly one message. */
public final class Requests {
    /** A message to one node, which is encoded once its {@code commandId} is known. */
    public interface NodeRequest {
        DirectBuffer encodeMessage(long commandId);
    }

    private Requests() {}

    /** Encodes a row of a change set; {@code encoder} takes a buffer and offset and returns the length. */
    public static DirectBuffer encodeDefinition(ToIntBiFunction<MutableDirectBuffer, Integer> encoder) {
        MutableDirectBuffer buffer = new ExpandableArrayBuffer();
        int length = encoder.applyAsInt(buffer, 0);
        return new UnsafeBuffer(buffer, 0, length);
    }

    public static DirectBuffer encodeCloseDay() {
        return encodeMessage((buffer, header) -> new CloseDayEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .scheduledTimeNs(0)
                .limit());
    }

    public static DirectBuffer encodeResumeTrading() {
        return encodeMessage((buffer, header) ->
                new ResumeTradingEncoder().wrapAndApplyHeader(buffer, 0, header).limit());
    }

    public static NodeRequest createStartBackup() {
        return commandId -> encodeMessage((buffer, header) -> new StartBackupEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .limit());
    }

    public static NodeRequest createReadBackup(long logIndex, int extentIndex, long position) {
        return commandId -> encodeMessage((buffer, header) -> new ReadBackupEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .logIndex(logIndex)
                .extentIndex(extentIndex)
                .position(position)
                .limit());
    }

    public static DirectBuffer encodeRemoveArchivedDays(int dayCount) {
        return encodeMessage((buffer, header) -> new RemoveArchivedDaysEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .dayCount(dayCount)
                .limit());
    }

    public static DirectBuffer encodeCancelTrade(Trade trade, String reason) {
        return encodeMessage((buffer, header) -> new CancelTradeEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .dayNumber(trade.dayNumber())
                .tradeId(trade.tradeId())
                .price(trade.price())
                .quantity(trade.quantity())
                .buySessionId(trade.buy().sessionId())
                .buyOrderId(trade.buy().orderId())
                .buyExecId(trade.buy().execId())
                .sellSessionId(trade.sell().sessionId())
                .sellOrderId(trade.sell().orderId())
                .sellExecId(trade.sell().execId())
                .previousTradeId(trade.previousTradeId())
                .previousPrice(trade.previousPrice())
                .reason(reason)
                .limit());
    }

    public static DirectBuffer encodeCancelFirmOrders(String firm) {
        return encodeMessage((buffer, header) -> new CancelFirmOrdersEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .firm(firm)
                .limit());
    }

    public static DirectBuffer encodeSetFirmBlocked(String firm, boolean isBlocked) {
        return encodeMessage((buffer, header) -> new SetFirmBlockedEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .blocked(Messages.toFlag(isBlocked))
                .firm(firm)
                .limit());
    }

    public static DirectBuffer encodePurgeFirmReports(String firm) {
        return encodeMessage((buffer, header) -> new PurgeFirmReportsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .firm(firm)
                .limit());
    }

    public static DirectBuffer encodeSetSequenceNumbers(int sessionId, long nextInbound, long nextOutbound) {
        return encodeMessage((buffer, header) -> new SetSequenceNumbersEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .sessionId(sessionId)
                .nextInboundSeqNum(nextInbound)
                .nextOutboundSeqNum(nextOutbound)
                .limit());
    }

    static DirectBuffer encodeStageDefinitions(long changeSetId, int firstRowIndex, DirectBuffer rows) {
        return encodeMessage((buffer, header) -> new StageDefinitionsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .changeSetId(changeSetId)
                .firstRowIndex(firstRowIndex)
                .putRows(rows, 0, rows.capacity())
                .limit());
    }

    static DirectBuffer encodeCommitDefinitions(long changeSetId, int rowCount) {
        return encodeMessage((buffer, header) -> new CommitDefinitionsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .changeSetId(changeSetId)
                .rowCount(rowCount)
                .limit());
    }

    static NodeRequest createCheckDefinitions(int addedInstrumentCount, DirectBuffer rows) {
        return commandId -> encodeMessage((buffer, header) -> new CheckDefinitionsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .addedInstrumentCount(addedInstrumentCount)
                .putRows(rows, 0, rows.capacity())
                .limit());
    }

    public static NodeRequest createTakeSnapshot() {
        return commandId -> encodeMessage((buffer, header) -> new TakeSnapshotEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .limit());
    }

    public static NodeRequest createConfirmDisk() {
        return commandId -> encodeMessage((buffer, header) -> new ConfirmDiskEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .limit());
    }

    public static NodeRequest createForceRecovery(int reachedMatcherSet, long operatorTimeNs, long minTerm) {
        return commandId -> encodeMessage((buffer, header) -> new ForceRecoveryEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .operatorTimeNs(operatorTimeNs)
                .reachedMatcherSet(reachedMatcherSet)
                .minTerm(minTerm)
                .limit());
    }

    public static NodeRequest createDrainGateway(boolean isDraining, int reconnectTimeoutS) {
        return commandId -> encodeMessage((buffer, header) -> new DrainGatewayEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .draining(Messages.toFlag(isDraining))
                .reconnectTimeoutS(reconnectTimeoutS)
                .limit());
    }

    static NodeRequest createPreloadSession(int sessionId) {
        return commandId -> encodeMessage((buffer, header) -> new PreloadSessionEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .sessionId(sessionId)
                .limit());
    }

    static NodeRequest createMoveSession(String senderCompId, int reconnectTimeoutS) {
        return commandId -> encodeMessage((buffer, header) -> new MoveSessionEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .reconnectTimeoutS(reconnectTimeoutS)
                .senderCompId(senderCompId)
                .limit());
    }

    public static DirectBuffer encodeSetGatewayMembership(int gatewayIndex, GatewayConfig gateway) {
        return encodeMessage((buffer, header) -> new SetGatewayMembershipEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .clientId(gatewayIndex)
                .retired(Messages.toFlag(gateway.isRetired()))
                .addressFingerprint(gateway.computeFingerprint())
                .limit());
    }

    public static NodeRequest createSetMatcherAddress(int matcherIndex, String ipAddress, int port) {
        return commandId -> encodeMessage((buffer, header) -> new SetMatcherAddressEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .matcherIndex(matcherIndex)
                .port(port)
                .ipAddress(ipAddress)
                .limit());
    }

    static NodeRequest createQueryQuarantine() {
        return commandId -> encodeMessage((buffer, header) -> new QueryQuarantineEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .limit());
    }

    public static NodeRequest createQueryGenerations() {
        return commandId -> encodeMessage((buffer, header) -> new QueryGenerationsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .limit());
    }

    /** Of the matchers' generations, it carries only that of {@code matcherIndex}. */
    public static NodeRequest createRaiseGenerations(int matcherIndex, Generations generations) {
        return commandId -> encodeMessage((buffer, header) -> new RaiseGenerationsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .matcherIndex(matcherIndex)
                .generation(generations.getGeneration(matcherIndex))
                .recovery(generations.recovery())
                .survivedRecovery(generations.survivedRecovery())
                .limit());
    }

    public static NodeRequest createTransferLeadership(int targetIndex) {
        return commandId -> encodeMessage((buffer, header) -> new TransferLeadershipEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .targetIndex(targetIndex)
                .limit());
    }

    static NodeRequest createOperatorCommand(DirectBuffer command) {
        return createOperatorCommand(command, 0);
    }

    /** Of several commands with one positive {@code requestId}, the cluster applies only the first. */
    static NodeRequest createOperatorCommand(DirectBuffer command, long requestId) {
        return createOperatorCommand(command, 0, 0, requestId);
    }

    /** The command is applied only if the definitions still have {@code revision}. */
    static NodeRequest createOperatorCommand(DirectBuffer command, DefinitionRevision revision, long requestId) {
        return createOperatorCommand(command, revision.getClusterRevision(), revision.getNextRevision(), requestId);
    }

    private static NodeRequest createOperatorCommand(
            DirectBuffer command, long expectedRevision, long nextRevision, long requestId) {
        return commandId -> encodeMessage((buffer, header) -> new OperatorCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .expectedRevision(expectedRevision)
                .nextRevision(nextRevision)
                .requestId(requestId)
                .putPayload(command, 0, command.capacity())
                .limit());
    }

    static NodeRequest createListSessions(long cursor, boolean allowsStale) {
        return commandId -> encodeMessage((buffer, header) -> new ListSessionsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .allowsStale(Messages.toFlag(allowsStale))
                .limit());
    }

    static NodeRequest createListInstruments(long cursor) {
        return commandId -> encodeMessage((buffer, header) -> new ListInstrumentsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .limit());
    }

    static NodeRequest createListControls(long cursor) {
        return commandId -> encodeMessage((buffer, header) -> new ListControlsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .limit());
    }

    static NodeRequest createListClosedDays(long cursor) {
        return commandId -> encodeMessage((buffer, header) -> new ListClosedDaysEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .limit());
    }

    public static NodeRequest createConfirmBackupDamage(String path, long position, boolean startsRepair) {
        return commandId -> encodeMessage((buffer, header) -> new ConfirmBackupDamageEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .position(position)
                .startsRepair(Messages.toFlag(startsRepair))
                .path(path)
                .limit());
    }

    public static NodeRequest createReplaceSubscribers(String csvText) {
        byte[] content = csvText.getBytes(StandardCharsets.UTF_8);
        return commandId -> encodeMessage((buffer, header) -> new ReplaceSubscribersEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .putContent(content, 0, content.length)
                .limit());
    }

    static NodeRequest createReadArchivedSessions(long position) {
        return commandId -> encodeMessage((buffer, header) -> new ReadArchivedSessionsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .position(position)
                .limit());
    }

    static NodeRequest createListTrades(long cursor, long firstTradeId, long endPosition) {
        return commandId -> encodeMessage((buffer, header) -> new ListTradesEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .firstTradeId(firstTradeId)
                .endPosition(endPosition)
                .limit());
    }

    static NodeRequest createListFailoverDelays(long cursor) {
        return commandId -> encodeMessage((buffer, header) -> new ListFailoverDelaysEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .limit());
    }

    static NodeRequest createListCommitDelays(long cursor) {
        return commandId -> encodeMessage((buffer, header) -> new ListCommitDelaysEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .limit());
    }

    static NodeRequest createListReports(int sessionId, long cursor) {
        return commandId -> encodeMessage((buffer, header) -> new ListReportsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .allowsStale(Flag.TRUE)
                .sessionId(sessionId)
                .limit());
    }

    static NodeRequest createListNumberedMessages(int sessionId, long cursor) {
        return commandId -> encodeMessage((buffer, header) -> new ListNumberedMessagesEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .allowsStale(Flag.TRUE)
                .sessionId(sessionId)
                .limit());
    }

    public static NodeRequest createQueryCredentials() {
        return commandId -> encodeMessage((buffer, header) -> new QueryCredentialsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .limit());
    }

    public static NodeRequest createQuerySettings() {
        return commandId -> encodeMessage((buffer, header) -> new QuerySettingsEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .limit());
    }

    static NodeRequest createListHistory(short topicNumber, long cursor, int maxBytes) {
        return commandId -> encodeMessage((buffer, header) -> new ListHistoryEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .topic(topicNumber)
                .maxBytes(maxBytes)
                .limit());
    }

    static NodeRequest createQueryNode() {
        return _ -> encodeMessage((buffer, header) ->
                new QueryNodeEncoder().wrapAndApplyHeader(buffer, 0, header).limit());
    }

    /** {@code encoder} writes one message at offset 0 and returns its end. */
    static DirectBuffer encodeMessage(ToIntBiFunction<MutableDirectBuffer, MessageHeaderEncoder> encoder) {
        return encodeDefinition((buffer, _) -> encoder.applyAsInt(buffer, new MessageHeaderEncoder()));
    }
}
