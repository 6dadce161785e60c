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
        boolean isVenueWide,
        boolean hasMifidFields,
        boolean isTradesOnly) {
    /** Creates the identity of a session without MiFID II fields. */
    SessionIdentity(
            String senderCompId,
            String targetCompId,
            String firm,
            FixVersion fixVersion,
            boolean isDropCopy,
            boolean isVenueWide) {
        this(senderCompId, targetCompId, firm, fixVersion, isDropCopy, isVenueWide, false, false);
    }

    static SessionIdentity ofDefinition(SessionDefinition session) {
        return new SessionIdentity(
                session.senderCompId(),
                session.targetCompId(),
                session.firm(),
                session.fixVersion(),
                session.dropCopy(),
                session.venueWide(),
                session.mifidFields(),
                session.tradesOnly());
    }

    /** Tells whether this session gets copies of the reports of {@code owner}. */
    boolean isDropCopyOf(SessionIdentity owner) {
        return isDropCopy && !owner.isDropCopy && (isVenueWide || firm.equals(owner.firm));
    }
}
