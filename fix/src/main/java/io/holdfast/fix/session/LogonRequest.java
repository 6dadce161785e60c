package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.SessionRejectReason;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.sbe.FixVersion;
import org.jspecify.annotations.Nullable;

/**
 * The content of a broker's Logon.
 *
 * @param reset whether to reset the numbers; false for a Logon with a problem, which must leave the history untouched
 * @param nextExpectedSeqNum NextExpectedMsgSeqNum(789), or 0 if absent
 * @param problem why the reply must be a Logout, or null
 */
public record LogonRequest(
        long seqNum,
        long sendingTimeNs,
        int heartbeatSeconds,
        boolean reset,
        long nextExpectedSeqNum,
        @Nullable String problem) {
    private static final int MAX_HEARTBEAT_SECONDS = 120;

    public static LogonRequest decodeLogon(FixMessage message, FixVersion version, SessionRules rules, long epochNs) {
        String problem = findProblem(message, version, rules, epochNs);
        long seqNum = Math.max(0, message.getLong(Tags.MSG_SEQ_NUM));
        if (problem != null) {
            return new LogonRequest(seqNum, 0, MAX_HEARTBEAT_SECONDS, false, 0, problem);
        }
        return new LogonRequest(
                seqNum,
                message.getTimestampNs(Tags.SENDING_TIME),
                (int) message.getLong(Tags.HEART_BT_INT),
                message.getFlag(Tags.RESET_SEQ_NUM_FLAG),
                Math.max(0, message.getLong(Tags.NEXT_EXPECTED_MSG_SEQ_NUM)),
                null);
    }

    private static @Nullable String findProblem(
            FixMessage message, FixVersion version, SessionRules rules, long epochNs) {
        SessionRejectReason reason = rules.validator().validate(message, version);
        if (reason != null) {
            return "Invalid Logon message: " + reason.getText() + ", field="
                    + rules.validator().getRefTag();
        }
        long seqNum = message.getLong(Tags.MSG_SEQ_NUM);
        if (seqNum < 1 || seqNum > InboundSequence.MAX_SEQ_NUM) {
            return "MsgSeqNum must be from 1 to " + InboundSequence.MAX_SEQ_NUM;
        }
        if (rules.isInaccurate(message.getTimestampNs(Tags.SENDING_TIME), epochNs)) {
            return "Invalid Logon message: SendingTime accuracy problem, field=" + Tags.SENDING_TIME;
        }
        long heartbeatSeconds = message.getLong(Tags.HEART_BT_INT);
        if (heartbeatSeconds < 1 || heartbeatSeconds > MAX_HEARTBEAT_SECONDS) {
            return "HeartBtInt must be from 1 to " + MAX_HEARTBEAT_SECONDS;
        }
        return message.getLong(Tags.ENCRYPT_METHOD) == 0 ? null : "EncryptMethod must be 0";
    }
}
