package io.holdfast.records;

import io.holdfast.config.SessionDefinition;
import io.holdfast.protocol.sbe.FixVersion;

/** What the records need to know of a session. */
record SessionIdentity(
        String senderCompId,
        String targetCompId,
        String firm,
        FixVersion fixVersion,
        boolean isDropCopy,
        boolean isVenueWide) {
    static SessionIdentity ofDefinition(SessionDefinition session) {
        return new SessionIdentity(
                session.senderCompId(),
                session.targetCompId(),
                session.firm(),
                session.fixVersion(),
                session.dropCopy(),
                session.venueWide());
    }

    /** Tells whether this session gets copies of the reports of {@code owner}. */
    boolean isDropCopyOf(SessionIdentity owner) {
        return isDropCopy && !owner.isDropCopy && (isVenueWide || firm.equals(owner.firm));
    }
}
