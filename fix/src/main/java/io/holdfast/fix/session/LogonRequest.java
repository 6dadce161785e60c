package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.SessionRejectReason;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.sbe.FixVersion;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The content of a broker's Logon.
 *
 * @param sendingTimeNs SendingTime(52), or the gateway's time if that field is invalid or inaccurate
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
    static final char APPL_VER_ID_FIX_5_0_SP2 = '9';

    private static final int MAX_HEARTBEAT_SECONDS = 120;

    public static LogonRequest decodeLogon(FixMessage message, FixVersion version, SessionRules rules, long epochNs) {
        String problem = findFieldProblem(message, version, rules, epochNs);
        long seqNum = Math.max(0, message.getLong(Tags.MSG_SEQ_NUM));
        long sendingTimeNs = message.getTimestampNs(Tags.SENDING_TIME);
        if (problem != null) {
            boolean isTimeValid = sendingTimeNs != FixMessage.INVALID && !rules.isInaccurate(sendingTimeNs, epochNs);
            return new LogonRequest(
                    seqNum, isTimeValid ? sendingTimeNs : epochNs, MAX_HEARTBEAT_SECONDS, false, 0, problem);
        }
        return new LogonRequest(
                seqNum,
                sendingTimeNs,
                (int) message.getLong(Tags.HEART_BT_INT),
                message.getFlag(Tags.RESET_SEQ_NUM_FLAG),
                Math.max(0, message.getLong(Tags.NEXT_EXPECTED_MSG_SEQ_NUM)),
                null);
    }

    /** FIX 4.2 defines neither Username nor Password, so its engines may send the password as RawData instead. */
    public static boolean hasCredentials(FixMessage logon, String username, Predicate<String> isPassword) {
        boolean usesRawData = !logon.hasField(Tags.PASSWORD) && !logon.hasField(Tags.USERNAME);
        return (usesRawData || username.equals(logon.getString(Tags.USERNAME)))
                && isPassword.test(logon.getString(usesRawData ? Tags.RAW_DATA : Tags.PASSWORD));
    }

    public LogonRequest withProblem(String newProblem) {
        return new LogonRequest(seqNum, sendingTimeNs, heartbeatSeconds, false, 0, newProblem);
    }

    /** Returns why the reply must be a Logout, given the session's numbers, or null. */
    public @Nullable String findProblem(long nextInboundSeqNum, long replySeqNum) {
        if (problem != null) {
            return problem;
        }
        if (seqNum < nextInboundSeqNum) {
            return InboundSequence.describeLowSeqNum(seqNum, nextInboundSeqNum);
        }
        return nextExpectedSeqNum > replySeqNum ? "NextExpectedMsgSeqNum too high, at most " + replySeqNum : null;
    }

    private static @Nullable String findFieldProblem(
            FixMessage message, FixVersion version, SessionRules rules, long epochNs) {
        if (!InboundSequence.isInRange(message.getLong(Tags.MSG_SEQ_NUM))) {
            return InboundSequence.OUT_OF_RANGE_TEXT;
        }
        SessionRejectReason reason = rules.validator().validate(message, version);
        if (reason != null) {
            return describeInvalidField(rules.validator().getRefTag(), reason);
        }
        if (rules.isInaccurate(message.getTimestampNs(Tags.SENDING_TIME), epochNs)) {
            return describeInvalidField(Tags.SENDING_TIME, SessionRejectReason.SENDING_TIME_ACCURACY_PROBLEM);
        }
        long heartbeatSeconds = message.getLong(Tags.HEART_BT_INT);
        if (heartbeatSeconds < 1 || heartbeatSeconds > MAX_HEARTBEAT_SECONDS) {
            return "HeartBtInt must be from 1 to " + MAX_HEARTBEAT_SECONDS;
        }
        if (message.getLong(Tags.ENCRYPT_METHOD) != 0) {
            return "EncryptMethod must be 0";
        }
        if (version == FixVersion.FIX_5_0_SP2 && message.getChar(Tags.DEFAULT_APPL_VER_ID) != APPL_VER_ID_FIX_5_0_SP2) {
            return "DefaultApplVerID(1137) must be " + APPL_VER_ID_FIX_5_0_SP2;
        }
        if (message.hasField(Tags.NEXT_EXPECTED_MSG_SEQ_NUM)
                && !InboundSequence.isInRange(message.getLong(Tags.NEXT_EXPECTED_MSG_SEQ_NUM))) {
            return "NextExpectedMsgSeqNum must be from 1 to " + InboundSequence.MAX_SEQ_NUM;
        }
        return message.getFlag(Tags.RESET_SEQ_NUM_FLAG) ? findResetContradiction(message) : null;
    }

    /** A reset cannot be undone, so no other field may say that the broker means to continue its numbers. */
    private static @Nullable String findResetContradiction(FixMessage message) {
        if (message.getLong(Tags.MSG_SEQ_NUM) != 1) {
            return "ResetSeqNumFlag=Y requires MsgSeqNum=1";
        }
        if (message.getLong(Tags.NEXT_EXPECTED_MSG_SEQ_NUM) > 1) {
            return "ResetSeqNumFlag=Y requires NextExpectedMsgSeqNum=1";
        }
        return message.getFlag(Tags.POSS_DUP_FLAG) || message.getFlag(Tags.POSS_RESEND)
                ? "ResetSeqNumFlag=Y contradicts PossDupFlag=Y and PossResend=Y"
                : null;
    }

    private static String describeInvalidField(int tag, SessionRejectReason reason) {
        return "Tag " + tag + ": " + reason.getText();
    }
}
