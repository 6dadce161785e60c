package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.RoutingTags;
import io.holdfast.fix.codec.SessionRejectReason;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.sbe.FixVersion;
import org.jspecify.annotations.Nullable;

/** Encodes the session messages that the venue sends. */
final class SessionMessages {
    /** For a Reject that blames no single field. */
    static final int NO_TAG = Integer.MIN_VALUE;

    private final SessionHost host;
    private final FixVersion version;
    private final DeferredAnswers deferredAnswers;

    SessionMessages(SessionHost host, FixVersion version, DeferredAnswers deferredAnswers) {
        this.host = host;
        this.version = version;
        this.deferredAnswers = deferredAnswers;
    }

    /** FIX 4.2 does not define tag 789, and an engine that sends it there still rejects it in the reply. */
    boolean repliesWithNextExpectedSeqNum(LogonRequest logon) {
        return logon.nextExpectedSeqNum() != 0 && version != FixVersion.FIX_4_2;
    }

    void sendLogon(LogonRequest logon, long nextInboundSeqNum) {
        FixWriter writer = host.beginMessage(MsgTypes.LOGON);
        writer.putLong(Tags.ENCRYPT_METHOD, 0);
        writer.putLong(Tags.HEART_BT_INT, logon.heartbeatSeconds());
        if (logon.reset()) {
            writer.putFlag(Tags.RESET_SEQ_NUM_FLAG, true);
        }
        if (repliesWithNextExpectedSeqNum(logon)) {
            writer.putLong(Tags.NEXT_EXPECTED_MSG_SEQ_NUM, nextInboundSeqNum);
        }
        if (version == FixVersion.FIX_5_0_SP2) {
            writer.putChar(Tags.DEFAULT_APPL_VER_ID, LogonRequest.APPL_VER_ID_FIX_5_0_SP2);
        }
        host.sendMessage();
    }

    void sendHeartbeat() {
        host.beginMessage(MsgTypes.HEARTBEAT);
        host.sendMessage();
    }

    void answerTestRequest(FixMessage testRequest) {
        CopiedFields testRequestId = new CopiedFields().addField(testRequest, Tags.TEST_REQ_ID, Tags.TEST_REQ_ID);
        deferredAnswers.sendOrDeferHeartbeat(testRequestId.countBytes(), testRequestId::writeFields);
    }

    void sendTestRequest() {
        long testRequestId = host.getNextOutboundSeqNum();
        host.beginMessage(MsgTypes.TEST_REQUEST).putLong(Tags.TEST_REQ_ID, testRequestId);
        host.sendMessage();
    }

    void sendResendRequest(long beginSeqNum) {
        FixWriter writer = host.beginMessage(MsgTypes.RESEND_REQUEST);
        writer.putLong(Tags.BEGIN_SEQ_NO, beginSeqNum);
        writer.putLong(Tags.END_SEQ_NO, 0);
        host.sendMessage();
    }

    void sendLogout(@Nullable String text) {
        FixWriter writer = host.beginMessage(MsgTypes.LOGOUT);
        if (text != null) {
            writer.putText(Tags.TEXT, text);
        }
        host.sendMessage();
    }

    void sendReject(FixMessage rejected, SessionRejectReason reason, int refTag) {
        sendReject(rejected, reason, refTag, /* isInSequence= */ true);
    }

    /**
     * Like a Logout, a Reject ahead of the broker's gap makes QuickFIX C++ skip the gap's first message, so it is deferred.
     *
     * @param isInSequence false if another message with the MsgSeqNum of {@code rejected} decides that request's outcome
     */
    void sendReject(FixMessage rejected, SessionRejectReason reason, int refTag, boolean isInSequence) {
        host.onInvalidMessage();
        CopiedFields routingFields = new CopiedFields();
        for (int index = 0; index < RoutingTags.COUNT; index++) {
            int tag = RoutingTags.getTag(index);
            routingFields.addField(rejected, tag, RoutingTags.reverseTag(tag));
        }
        long refSeqNum = rejected.getLong(Tags.MSG_SEQ_NUM);
        CopiedFields refMsgType = new CopiedFields().addField(rejected, Tags.MSG_TYPE, Tags.REF_MSG_TYPE);
        deferredAnswers.sendOrDeferReject(
                isInSequence ? rejected : null, routingFields.countBytes() + refMsgType.countBytes(), writer -> {
                    routingFields.writeFields(writer);
                    writer.putLong(Tags.REF_SEQ_NUM, refSeqNum);
                    if (refTag != NO_TAG) {
                        writer.putLong(Tags.REF_TAG_ID, refTag);
                    }
                    refMsgType.writeFields(writer);
                    if (reason.isDefinedIn(version)) {
                        writer.putLong(Tags.SESSION_REJECT_REASON, reason.getCode());
                    }
                    writer.putText(Tags.TEXT, reason.getText());
                });
    }
}
