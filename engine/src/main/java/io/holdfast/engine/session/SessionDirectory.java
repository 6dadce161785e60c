package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.MifidChanges;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SessionDefinitionEncoder;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Session definitions and firm IDs. The heap holds only indexes, which the constructor rebuilds. */
public final class SessionDirectory {
    public static final int NOT_FOUND = -1;
    public static final int MAX_DEFINITION_LENGTH = 1536;

    private static final int VERSION = 0;
    private static final int FINGERPRINT = 1;
    private static final int DEFINITION_LENGTH = 2;
    private static final int FIRM_ID = 3;
    private static final int IS_ENABLED = 4;
    private static final int IS_DROP_COPY = 5;
    private static final int RESETS_AT_END_OF_DAY = 6;
    private static final int DISABLED_VERSION = 7;
    private static final int COLUMN_COUNT = 8;

    private final LongTable rows;
    private final PagedRegion definitions;
    private final NameTable senderCompIds;
    private final NameTable firms;
    private final MifidChangeTable mifidChanges;
    private final NavigableMap<Long, Integer> sessionIdsByVersion = new TreeMap<>();
    private long directoryVersion;
    private final ActiveVersion activeVersion;
    private final DropCopyIndex allDropCopies = new DropCopyIndex();
    private final DropCopyIndex enabledDropCopies = new DropCopyIndex();
    private final IntArrayList venueDropCopies = new IntArrayList();
    private final BitSet tradesOnlyCopies = new BitSet();
    private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[MAX_DEFINITION_LENGTH]);
    private final DefineSessionDecoder decoder = new DefineSessionDecoder();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final SessionDefinitionEncoder encoder = new SessionDefinitionEncoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();

    public SessionDirectory(StateMemory memory) {
        this.activeVersion = new ActiveVersion(memory);
        this.rows = new LongTable(memory, "directory.rows", COLUMN_COUNT);
        this.definitions = memory.getRegion("directory.definitions");
        this.senderCompIds = new NameTable(memory, "directory.sender-comp-ids");
        this.firms = new NameTable(memory, "directory.firms");
        this.mifidChanges = new MifidChangeTable(memory);
        for (int sessionId = 0; sessionId < getSessionCount(); sessionId++) {
            addToIndexes(sessionId);
        }
    }

    public int getSessionCount() {
        return senderCompIds.getNameCount();
    }

    public boolean hasSession(int sessionId) {
        return sessionId >= 0 && sessionId < getSessionCount();
    }

    public int findSessionId(String senderCompId) {
        return senderCompIds.findId(senderCompId);
    }

    public int findFirmId(String firm) {
        return firms.findId(firm);
    }

    public int findOrAddFirmId(String firm) {
        return firms.findOrAddId(firm);
    }

    /** Includes the firms that have no session any more. */
    public int getFirmCount() {
        return firms.getNameCount();
    }

    public String getFirmName(int firmId) {
        return firms.getName(firmId);
    }

    /** Tells whether {@code firm} is new, and differs only in letter case from the firm of a session. */
    public boolean isLetterCaseVariant(String firm) {
        return findFirmId(firm) == NOT_FOUND
                && IntStream.range(0, getSessionCount())
                        .anyMatch(sessionId -> getFirm(sessionId).equalsIgnoreCase(firm));
    }

    public long getDirectoryVersion() {
        return directoryVersion;
    }

    /** Returns the session with the lowest version above {@code version}, or {@link #NOT_FOUND}. */
    public int findSessionChangedAfter(long version) {
        Map.Entry<Long, Integer> entry = sessionIdsByVersion.higherEntry(version);
        return entry == null ? NOT_FOUND : entry.getValue();
    }

    public long getVersion(int sessionId) {
        return rows.getValue(sessionId, VERSION);
    }

    public long getFingerprint(int sessionId) {
        return rows.getValue(sessionId, FINGERPRINT);
    }

    /** Tells whether a DefineSession with {@code fingerprint} is a file row that was applied before. */
    public boolean hasFingerprint(int sessionId, long fingerprint) {
        return fingerprint != 0 && fingerprint == getFingerprint(sessionId);
    }

    public int getFirmId(int sessionId) {
        return (int) rows.getValue(sessionId, FIRM_ID);
    }

    /** Queues what {@link #mayHaveDropCopy} reads. */
    public void prefetchRows(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        if (!allDropCopies.isEmpty()) {
            rows.prefetchRows(sessionIds, sessionCount, queue);
        }
    }

    /** Returns false only if {@link #getDropCopySessions} is empty, and reads fewer cache lines than that. */
    public boolean mayHaveDropCopy(int sessionId) {
        return !allDropCopies.isEmpty() && allDropCopies.hasFirm(getFirmId(sessionId));
    }

    public boolean isDropCopy(int sessionId) {
        return rows.getFlag(sessionId, IS_DROP_COPY);
    }

    /** Tells whether a drop copy gets only the reports of trades. */
    public boolean isTradesOnly(int sessionId) {
        return tradesOnlyCopies.get(sessionId) && activeVersion.isAtLeast(ClusterVersion.V5);
    }

    /** Returns the sessions that get copies of the reports of {@code sessionId}. Version 1 skipped disabled ones. */
    public IntArrayList getDropCopySessions(int sessionId) {
        DropCopyIndex index = activeVersion.isAtLeast(ClusterVersion.V2) ? allDropCopies : enabledDropCopies;
        return index.getSessions(getFirmId(sessionId));
    }

    /** Tells whether {@link #getVenueDropCopies} get the reports of other firms too. */
    public boolean hasVenueDropCopy() {
        return !venueDropCopies.isEmpty() && activeVersion.isAtLeast(ClusterVersion.V3);
    }

    /** Each is also among the drop copies of its own firm. */
    public IntArrayList getVenueDropCopies() {
        return venueDropCopies;
    }

    /** Stores a well-formed DefineSession message under a new version, and returns the session's ID. */
    public int defineSession(String senderCompId, String firm, DirectBuffer buffer, int offset, int length) {
        long version = getDirectoryVersion() + 1;
        int sessionId = senderCompIds.findOrAddId(senderCompId);
        if (sessionIdsByVersion.remove(getVersion(sessionId)) != null) {
            allDropCopies.removeSession(getFirmId(sessionId), sessionId);
            enabledDropCopies.removeSession(getFirmId(sessionId), sessionId);
            venueDropCopies.removeInt(sessionId);
        }
        decoder.wrapAndApplyHeader(buffer, offset, headerDecoder);
        // An operator's change keeps the fingerprint, so that the unchanged file row does not revert it.
        if (decoder.fileFingerprint() != 0) {
            rows.setValue(sessionId, FINGERPRINT, decoder.fileFingerprint());
        }
        rows.setValue(sessionId, VERSION, version);
        if (decoder.enabled() != Flag.TRUE && activeVersion.isAtLeast(ClusterVersion.V4)) {
            rows.setValue(sessionId, DISABLED_VERSION, version);
        }
        rows.setValue(sessionId, DEFINITION_LENGTH, length);
        rows.setValue(sessionId, FIRM_ID, firms.findOrAddId(firm));
        rows.setFlag(sessionId, IS_ENABLED, decoder.enabled() == Flag.TRUE);
        rows.setFlag(sessionId, IS_DROP_COPY, decoder.dropCopy() == Flag.TRUE);
        rows.setFlag(sessionId, RESETS_AT_END_OF_DAY, decoder.resetAtEndOfDay() == Flag.TRUE);
        definitions.putBytes((long) sessionId * MAX_DEFINITION_LENGTH, buffer, offset, length);
        addToIndexes(sessionId);
        return sessionId;
    }

    /** Tells whether {@code definition} has another {@code mifid_fields} than the stored one. */
    public boolean changesMifidFields(int sessionId, DefineSessionDecoder definition) {
        return activeVersion.isAtLeast(ClusterVersion.V5)
                && (readDefinition(sessionId).mifidFields() == Flag.TRUE) != (definition.mifidFields() == Flag.TRUE);
    }

    public void addMifidChange(int sessionId, MifidChanges.Change change) {
        mifidChanges.addChange(sessionId, change);
    }

    /** Writes a SessionDefinition message, with the stored fingerprint, and returns its length. */
    public int encodeDefinition(int sessionId, MutableDirectBuffer buffer, int offset) {
        int length = loadDefinition(sessionId);
        scratch.putLong(
                Messages.HEADER_LENGTH + DefineSessionDecoder.fileFingerprintEncodingOffset(),
                getFingerprint(sessionId));
        byte[] changes = mifidChanges.getChanges(sessionId).encodeBytes();
        encoder.wrapAndApplyHeader(buffer, offset, headerEncoder)
                .sessionId(sessionId)
                .version(getVersion(sessionId))
                .disabledVersion(rows.getValue(sessionId, DISABLED_VERSION))
                .putDefinition(scratch, 0, length)
                .putMifidChanges(changes, 0, changes.length);
        return Messages.HEADER_LENGTH + encoder.encodedLength();
    }

    /** Returns the stored definition, which is valid until the next call of this directory. */
    public DefineSessionDecoder readDefinition(int sessionId) {
        loadDefinition(sessionId);
        return decoder.wrapAndApplyHeader(scratch, 0, headerDecoder);
    }

    public String getSenderCompId(int sessionId) {
        return senderCompIds.getName(sessionId);
    }

    String getFirm(int sessionId) {
        return firms.getName(getFirmId(sessionId));
    }

    boolean isEnabled(int sessionId) {
        return rows.getFlag(sessionId, IS_ENABLED);
    }

    boolean resetsAtEndOfDay(int sessionId) {
        return rows.getFlag(sessionId, RESETS_AT_END_OF_DAY);
    }

    /** Copies the stored definition to {@code scratch}, and returns its length. */
    private int loadDefinition(int sessionId) {
        int length = (int) rows.getValue(sessionId, DEFINITION_LENGTH);
        definitions.getBytes((long) sessionId * MAX_DEFINITION_LENGTH, scratch, 0, length);
        return length;
    }

    private void addToIndexes(int sessionId) {
        sessionIdsByVersion.put(getVersion(sessionId), sessionId);
        directoryVersion = Math.max(directoryVersion, getVersion(sessionId));
        if (isDropCopy(sessionId)) {
            allDropCopies.addSession(getFirmId(sessionId), sessionId);
            tradesOnlyCopies.set(sessionId, readDefinition(sessionId).tradesOnly() == Flag.TRUE);
            if (readDefinition(sessionId).venueWide() == Flag.TRUE) {
                venueDropCopies.addInt(sessionId);
                // As in DropCopyIndex, the order must not depend on whether a snapshot was restored.
                venueDropCopies.sort(null);
            }
            if (isEnabled(sessionId)) {
                enabledDropCopies.addSession(getFirmId(sessionId), sessionId);
            }
        }
    }
}
