package io.holdfast.gateway.session;

import io.holdfast.config.SessionDefinition;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.session.LogonRequest;
import io.holdfast.fix.session.SessionIdentity;
import io.holdfast.gateway.admission.SessionAdmission;
import io.holdfast.gateway.admission.VenueLimits;
import io.holdfast.protocol.MifidChanges;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A configured FIX session, and what outlives its connections at this gateway. */
public final class SessionEntry {
    private final int sessionId;
    private final SessionAdmission admission;
    private final DeliveryGapTimer gapTimer = new DeliveryGapTimer();
    private SessionDefinition definition;
    private MifidChanges mifidChanges = MifidChanges.NONE;
    private FirmEntry firm;
    private @Nullable ActiveSession active;
    private @Nullable LateRejectReader lateRejectReader;
    private int lastOwnedEpoch;
    private long disabledVersion;
    private boolean wasLastLogonUnanswered;
    private long disconnectTimeNs;

    SessionEntry(int sessionId, SessionDefinition definition, FirmEntry firm, VenueLimits limits) {
        this.sessionId = sessionId;
        this.definition = definition;
        this.firm = firm;
        admission = new SessionAdmission(sessionId, firm.account(), limits);
        joinFirm();
    }

    public int getSessionId() {
        return sessionId;
    }

    public SessionDefinition getDefinition() {
        return definition;
    }

    public SessionAdmission getAdmission() {
        return admission;
    }

    /** Returns the time since the end of the session's last connection here, or 0 while it is connected. Requires an earlier Logon. */
    public long getDisconnectedNs(long nowNs) {
        return active != null && active.isConnected() ? 0 : nowNs - disconnectTimeNs;
    }

    void setDisconnectTimeNs(long timeNs) {
        disconnectTimeNs = timeNs;
    }

    boolean wasLastLogonUnanswered() {
        return wasLastLogonUnanswered;
    }

    void setLastLogonUnanswered(boolean isUnanswered) {
        wasLastLogonUnanswered = isUnanswered;
    }

    public SessionIdentity createIdentity() {
        return new SessionIdentity(definition.fixVersion(), definition.senderCompId(), definition.targetCompId());
    }

    /** Returns the epoch in progress, which may outlast its connection by the time that its requests take to settle. */
    public @Nullable ActiveSession getActive() {
        return active;
    }

    public boolean hasCredentials(FixMessage logon) {
        return LogonRequest.hasCredentials(logon, definition.username(), definition.passwordHash()::verifyPassword);
    }

    DeliveryGapTimer getGapTimer() {
        return gapTimer;
    }

    FirmEntry getFirm() {
        return firm;
    }

    void setDefinition(SessionDefinition newDefinition, FirmEntry newFirm) {
        firm.sessions().remove(this);
        firm.account().addDropCopies(definition.dropCopy() ? -1 : 0);
        definition = newDefinition;
        firm = newFirm;
        joinFirm();
    }

    void setMifidChanges(MifidChanges changes) {
        mifidChanges = changes;
    }

    /** Tells whether the stored message at {@code offset} goes out with its MiFID II fields. */
    boolean hasMifidFields(DirectBuffer buffer, int offset) {
        return definition.mifidFields() ^ mifidChanges.hasOppositeSetting(buffer, offset);
    }

    private void joinFirm() {
        firm.sessions().add(this);
        firm.account().addDropCopies(definition.dropCopy() ? 1 : 0);
        admission.setFirm(firm.account());
    }

    /** Returns whether the session was disabled since its previous definition at this gateway. */
    boolean raiseDisabledVersion(long version) {
        boolean isNew = version > disabledVersion;
        disabledVersion = Math.max(disabledVersion, version);
        return isNew;
    }

    void setActive(@Nullable ActiveSession active) {
        this.active = active;
        if (active != null && lateRejectReader != null) {
            lateRejectReader.closeSocket();
            lateRejectReader = null;
        }
    }

    /** The reader's socket stays open at most until the session's next Logon at this gateway. */
    void setLateRejectReader(LateRejectReader reader) {
        lateRejectReader = reader;
    }

    /** Notes that this process has handled the Logon of {@code epoch}. Returns false if it already had. */
    public boolean claimEpoch(int epoch) {
        boolean isNew = epoch > lastOwnedEpoch;
        lastOwnedEpoch = Math.max(lastOwnedEpoch, epoch);
        return isNew;
    }
}
