package io.holdfast.engine.session;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Drop-copy sessions by firm. */
final class DropCopyIndex {
    private final List<IntArrayList> sessionsByFirm = new ArrayList<>();
    private final BitSet firmIds = new BitSet();

    boolean isEmpty() {
        return firmIds.isEmpty();
    }

    boolean hasFirm(int firmId) {
        return firmIds.get(firmId);
    }

    /** Returns the sessions in ascending order, which does not depend on whether a snapshot was restored. */
    IntArrayList getSessions(int firmId) {
        while (sessionsByFirm.size() <= firmId) {
            sessionsByFirm.add(new IntArrayList());
        }
        return sessionsByFirm.get(firmId);
    }

    void addSession(int firmId, int sessionId) {
        IntArrayList sessions = getSessions(firmId);
        sessions.addInt(sessionId);
        sessions.sort(null);
        firmIds.set(firmId);
    }

    void removeSession(int firmId, int sessionId) {
        IntArrayList sessions = getSessions(firmId);
        sessions.removeInt(sessionId);
        firmIds.set(firmId, !sessions.isEmpty());
    }
}
