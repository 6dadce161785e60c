package io.holdfast.gateway.logon;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.session.DisconnectReason;
import io.holdfast.fix.session.LogonRequest;
import io.holdfast.gateway.broker.BrokerSocket;
import io.holdfast.gateway.broker.InputScheduler;
import io.holdfast.gateway.broker.SocketListener;
import io.holdfast.gateway.session.SessionEntry;
import io.holdfast.platform.Connection;
import io.holdfast.protocol.sbe.LogonStep;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A connection whose Logon is not yet committed. {@link LogonService} drives it. */
final class PendingLogon implements SocketListener {
    final BrokerSocket socket;

    /** When the current wait ends: for the Logon, and after that for its commit. */
    long deadlineNs;

    /** When it stops waiting for its first submission. */
    long queueDeadlineNs;

    /** When the Logon arrived, or when the last one before it in the queue was accepted. */
    long receivedNs;

    boolean received;

    /** The Logon's bytes while they wait for the session directory. */
    byte @Nullable [] unverifiedLogon;

    @Nullable
    Claim claim;

    /** For the operator. Null before any input. Unless {@code isSessionKnown}, it is from {@link RefusalTexts}. */
    @Nullable
    String senderCompId;

    boolean isSessionKnown;

    /** For the operator: the cause of the refusal, if its {@link DisconnectReason} is not enough. */
    @Nullable
    String problem;

    /** The version of the definitions with which the claim was last authenticated. */
    long directoryVersion;

    LogonStep step = LogonStep.CHECK;
    long logonId;
    long requestNumber;
    boolean awaitsHandover = true;
    boolean awaitsHeldRequests = true;
    boolean isRetried;
    boolean wasSubmitted;
    boolean done;

    private final LogonService service;

    /** An authenticated Logon. */
    record Claim(SessionEntry entry, LogonRequest request, DirectBuffer bytes) {}

    PendingLogon(LogonService service, Connection connection, InputScheduler inputScheduler) {
        this.service = service;
        socket = new BrokerSocket(connection, inputScheduler, this);
    }

    PendingLogon(LogonService service, BrokerSocket socket) {
        this.service = service;
        this.socket = socket;
        socket.setListener(this);
    }

    @Override
    public boolean canAcceptMessage() {
        return !received;
    }

    @Override
    public void onMessage(FixMessage message, int offset, int length) {
        if (message.getMsgType() == MsgTypes.LOGON) {
            byte[] bytes = new byte[length];
            message.getBuffer().getBytes(offset, bytes);
            service.onLogonReceived(this, bytes);
        } else {
            service.identifySender(this, message);
            problem = RefusalTexts.describeMismatch("MsgType", Tags.MSG_TYPE, "'A'", message);
            service.refuseLogon(this, DisconnectReason.INVALID_LOGON);
        }
    }

    @Override
    public void onGarbledInput(boolean oversized) {
        if (senderCompId == null) {
            senderCompId = "";
        }
        problem = oversized ? "BodyLength(9) is above the limit" : "The input is not a well-formed FIX message";
        service.refuseLogon(this, DisconnectReason.INVALID_LOGON);
    }

    @Override
    public void onInputSuspended() {}

    @Override
    public void onWritable() {}

    @Override
    public void onClosedByBroker() {
        service.refuseLogon(this, DisconnectReason.CLOSED_BY_BROKER);
    }
}
