package io.holdfast.gateway.session;

import io.holdfast.config.SessionDefinition;
import io.holdfast.gateway.admission.StorageRestrictions;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** This gateway's copy of the venue's session definitions, as the leader sends them. */
public final class SessionDirectory {
    private final Int2ObjectHashMap<SessionEntry> entriesById = new Int2ObjectHashMap<>();
    private final Map<String, SessionEntry> entriesByCompId = new HashMap<>();
    private final StorageRestrictions restrictions = new StorageRestrictions();
    private long version;

    public StorageRestrictions getRestrictions() {
        return restrictions;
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

    /** Stores {@code definition}, unless a later version is already held, and logs out a session that it disables. */
    public void defineSession(int sessionId, long definitionVersion, SessionDefinition definition) {
        if (definitionVersion <= version) {
            return;
        }
        version = definitionVersion;
        SessionEntry entry =
                entriesById.computeIfAbsent(sessionId, (int id) -> new SessionEntry(id, definition, restrictions));
        entry.setDefinition(definition);
        entriesByCompId.put(definition.senderCompId(), entry);
        ActiveSession active = entry.getActive();
        if (active != null && !definition.enabled()) {
            active.logOut("The session has been disabled");
        }
    }
}
