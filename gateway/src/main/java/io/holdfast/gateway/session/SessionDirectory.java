package io.holdfast.gateway.session;

import io.holdfast.config.SessionDefinition;
import io.holdfast.gateway.admission.FirmAccount;
import io.holdfast.gateway.admission.VenueLimits;
import io.holdfast.protocol.MifidChanges;
import io.holdfast.protocol.sbe.FirmSpreadDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HistoryReadDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** This gateway's copy of the venue's session definitions, as the leader sends them. */
public final class SessionDirectory {
    private final Int2ObjectHashMap<SessionEntry> entriesById = new Int2ObjectHashMap<>();
    private final Map<String, SessionEntry> entriesByCompId = new HashMap<>();
    private final Map<String, FirmEntry> firmsByName = new HashMap<>();
    private final VenueLimits limits = new VenueLimits();
    private long version;

    public VenueLimits getLimits() {
        return limits;
    }

    public void onHistoryRead(HistoryReadDecoder read, long nowNs) {
        SessionEntry entry = entriesById.get(read.sessionId());
        if (entry != null) {
            entry.getFirm().account().onHistoryRead(nowNs);
        }
    }

    public void onFirmSpread(FirmSpreadDecoder spread, long nowNs) {
        SessionEntry entry = entriesById.get(spread.sessionId());
        if (entry != null && spread.isOverloaded() == Flag.TRUE) {
            entry.getFirm().queue().markHeavy(spread.spreadPercent(), nowNs);
            limits.setHeavyFirmsEndNs(nowNs + FirmQueue.HEAVY_VALIDITY_NS);
        } else if (entry != null) {
            entry.getFirm().account().onSpread(spread.spreadPercent(), nowNs);
        }
    }

    /** Passes the name of each firm, and the count of its requests that were shed since the last call. */
    public void takeShedCounts(ObjLongConsumer<String> consumer) {
        firmsByName.forEach((name, firm) -> consumer.accept(name, firm.account().takeShedCount()));
    }

    public int getSessionCount() {
        return entriesById.size();
    }

    public long getVersion() {
        return version;
    }

    public @Nullable SessionEntry findEntry(int sessionId) {
        return entriesById.get(sessionId);
    }

    public @Nullable SessionEntry findEntry(String senderCompId) {
        return entriesByCompId.get(senderCompId);
    }

    public @Nullable ActiveSession findActive(int sessionId) {
        SessionEntry entry = entriesById.get(sessionId);
        return entry == null ? null : entry.getActive();
    }

    /** Returns how many open orders the active sessions of the firm of {@code sessionId} have in the order table. */
    long countFirmOrders(int sessionId) {
        SessionEntry entry = entriesById.get(sessionId);
        return entry == null ? 0 : entry.getFirm().countOpenOrders();
    }

    /** Stores {@code definition}, unless a later version is already held, and logs out a session that was disabled meanwhile. */
    public void defineSession(
            int sessionId,
            long definitionVersion,
            long disabledVersion,
            SessionDefinition definition,
            MifidChanges mifidChanges) {
        if (definitionVersion <= version) {
            return;
        }
        version = definitionVersion;
        FirmEntry firm = firmsByName.computeIfAbsent(
                definition.firm(), _ -> new FirmEntry(new FirmAccount(limits), firmsByName::size));
        SessionEntry entry =
                entriesById.computeIfAbsent(sessionId, (int id) -> new SessionEntry(id, definition, firm, limits));
        entry.setDefinition(definition, firm);
        entry.setMifidChanges(mifidChanges);
        entriesByCompId.put(definition.senderCompId(), entry);
        ActiveSession active = entry.getActive();
        boolean wasDisabled = entry.raiseDisabledVersion(disabledVersion);
        if (active != null && (wasDisabled || !definition.enabled())) {
            active.logOut("The session has been disabled");
        }
    }
}
