package io.holdfast.engine.archive;

import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.session.SessionDirectory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ArchivedDataLossEncoder;
import io.holdfast.protocol.sbe.ArchivedSessionEncoder;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An ArchivedSession for every definition that a session has had under cluster version 3, each behind its length. An
 * archive starts with them, so that it names the firm which a session had at the time of each report. Each
 * ArchivedDataLoss is among them.
 */
public final class ArchivedSessions {
    private static final long LENGTH_ADDRESS = 0;
    private static final long ITEMS_ADDRESS = Long.BYTES;

    private final ActiveVersion version;
    private final PagedRegion region;
    private final SessionDirectory directory;
    private final UnsafeBuffer item = new UnsafeBuffer(new byte[SessionDirectory.MAX_DEFINITION_LENGTH]);

    public ArchivedSessions(StateMemory memory, SessionDirectory directory) {
        this.version = new ActiveVersion(memory);
        this.region = memory.getRegion("archive.sessions");
        this.directory = directory;
    }

    /** Adds the sessions that earlier cluster versions have defined. */
    public void importSessions() {
        for (int sessionId = 0; directory.hasSession(sessionId); sessionId++) {
            addSession(sessionId, 0, 0, 0, 0);
        }
    }

    /** Adds the session's current definition, for the reports after {@code lastExecId}. */
    public void addSession(int sessionId, long lastExecId, long timeNs, long numberedReportIndex, long endRunIndex) {
        if (!version.isAtLeast(ClusterVersion.V3)) {
            return;
        }
        DefineSessionDecoder definition = directory.readDefinition(sessionId);
        ArchivedSessionEncoder encoder = new ArchivedSessionEncoder()
                .wrapAndApplyHeader(item, Messages.LENGTH_PREFIX_SIZE, new MessageHeaderEncoder())
                .sessionId(sessionId)
                .lastExecId(lastExecId)
                .fixVersion(definition.fixVersion())
                .dropCopy(Messages.toFlag(directory.isDropCopy(sessionId)))
                .venueWide(Messages.toFlag(definition.venueWide() == Flag.TRUE))
                .timeNs(timeNs)
                .numberedReportIndex(numberedReportIndex)
                .endRunIndex((int) endRunIndex)
                .mifidFields(Messages.toFlag(definition.mifidFields() == Flag.TRUE))
                .tradesOnly(Messages.toFlag(definition.tradesOnly() == Flag.TRUE));
        encoder.limit(encoder.offset()
                + version.pinLayout(
                        item,
                        Messages.LENGTH_PREFIX_SIZE,
                        ArchivedSessionEncoder.timeNsEncodingOffset(),
                        ArchivedSessionEncoder.mifidFieldsEncodingOffset(),
                        ArchivedSessionEncoder.BLOCK_LENGTH));
        int itemLength = encoder.senderCompId(definition.senderCompId())
                .targetCompId(definition.targetCompId())
                .firm(definition.firm())
                .limit();
        appendItem(itemLength);
    }

    void addDataLoss(int dayNumber, long startTimeNs, long endTimeNs, int firstEpochDay) {
        appendItem(new ArchivedDataLossEncoder()
                .wrapAndApplyHeader(item, Messages.LENGTH_PREFIX_SIZE, new MessageHeaderEncoder())
                .dayNumber(dayNumber)
                .startTimeNs(startTimeNs)
                .endTimeNs(endTimeNs)
                .firstEpochDay(firstEpochDay)
                .limit());
    }

    private void appendItem(int itemLength) {
        item.putInt(0, itemLength - Messages.LENGTH_PREFIX_SIZE);
        region.putBytes(ITEMS_ADDRESS + getLength(), item, 0, itemLength);
        region.putLong(LENGTH_ADDRESS, getLength() + itemLength);
    }

    public long getLength() {
        return region.getLong(LENGTH_ADDRESS);
    }

    public byte[] copyBytes(long offset, int length) {
        byte[] bytes = new byte[length];
        region.getBytes(ITEMS_ADDRESS + offset, new UnsafeBuffer(bytes), 0, length);
        return bytes;
    }
}
