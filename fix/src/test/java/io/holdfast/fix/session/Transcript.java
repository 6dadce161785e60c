package io.holdfast.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.Frames;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.sbe.FixVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Drives a {@link FixSession} on a fixed clock. Its output is one line per event: a message without its frame, CompIDs
 * and SendingTime, or a call such as {@code resend 5-9}, {@code request 3} or {@code disconnect INVALID_LOGON}.
 */
final class Transcript implements SessionHost {
    static final String POSS_DUP = "43=Y|122=20270107-14:29:59|";

    private static final long EPOCH_NS = 1_799_332_200_000_000_000L;
    private static final String SENDING_TIME = "52=20270107-14:30:00.000|";
    private static final long TIMER_INTERVAL_NS = 10_000_000;

    private final SessionRules rules = new SessionRules(Duration.ofMinutes(2).toNanos());
    private final FixWriter writer = new FixWriter();
    private final FixMessage message = new FixMessage();
    private final UnsafeBuffer outputBuffer = new UnsafeBuffer(new byte[FixWriter.MAX_ENCODED_LENGTH]);
    private final List<String> outputLines = new ArrayList<>();
    private final SessionIdentity identity;
    private FixSession session;
    private String unframedInput = "";
    private long nextInboundSeqNum;
    private long nextOutboundSeqNum;
    private long nowNs;
    private boolean hasUnansweredRequests;
    private boolean isResending;
    private boolean mayHaveUnreadOutput;
    private boolean isInputSuspended;

    Transcript(long nextInboundSeqNum, long nextOutboundSeqNum) {
        this(FixVersion.FIX_4_4, nextInboundSeqNum, nextOutboundSeqNum);
    }

    Transcript(FixVersion version, long nextInboundSeqNum, long nextOutboundSeqNum) {
        identity = new SessionIdentity(version, "B", "V");
        this.nextInboundSeqNum = nextInboundSeqNum;
        this.nextOutboundSeqNum = nextOutboundSeqNum;
    }

    /** Returns a session in which both sides have sent their Logon as number 1. */
    static Transcript startLoggedOn() {
        return new Transcript(1, 1).logOn("34=1|98=0|108=30|").expectOutput("35=A|34=1|98=0|108=30|");
    }

    /** Opens a new connection, whose Logon has {@code fields}. */
    Transcript logOn(String fields) {
        LogonRequest logon = decodeLogon(fields);
        if (logon.reset()) {
            nextInboundSeqNum = 1;
            nextOutboundSeqNum = 1;
        } else if (session != null) {
            nextInboundSeqNum = session.getNextInboundSeqNum();
        }
        session = new FixSession(this, identity, rules, logon, nextInboundSeqNum, nowNs);
        session.answerLogon();
        return this;
    }

    /** Passes one message, whose {@code fields} start with tag 35. */
    Transcript receiveMessage(String fields) {
        return receiveBytes(createFrame(fields));
    }

    Transcript receiveOrder(long seqNum, String headerFields) {
        return receiveMessage("35=D|34=" + seqNum + "|" + headerFields + Frames.ORDER);
    }

    /** Resends an order that was numbered at the time of the Logon. */
    Transcript receiveLateResend(long seqNum, int delayS) {
        return receiveBytes(Frames.createFrame(
                identity.getVersion(),
                "35=D|49=B|56=V|34=%d|52=20270107-14:30:%02d|43=Y|122=20270107-14:30:00|".formatted(seqNum, delayS)
                        + Frames.ORDER));
    }

    Transcript receiveGapFill(long seqNum, long newSeqNum) {
        return receiveMessage("35=4|34=" + seqNum + "|" + POSS_DUP + "123=Y|36=" + newSeqNum + "|");
    }

    Transcript receiveBytes(String text) {
        unframedInput += text;
        while (session.canAcceptMessage()) {
            UnsafeBuffer buffer = Frames.toBuffer(unframedInput);
            int length = FixFramer.findFrame(buffer, 0, buffer.capacity());
            if (length == 0) {
                break;
            }
            if (length > 0 && message.parse(buffer, 0, length)) {
                session.onMessage(message, 0, length, nowNs, EPOCH_NS);
            }
            unframedInput = unframedInput.substring(Math.abs(length));
        }
        session.continueEnding(nowNs);
        return this;
    }

    String createFrame(String fields) {
        return Frames.createFrame(identity.getVersion(), fields.replaceFirst("\\|", "|49=B|56=V|" + SENDING_TIME));
    }

    Transcript advanceClockMs(long durationMs) {
        long endNs = nowNs + Duration.ofMillis(durationMs).toNanos();
        while (nowNs < endNs) {
            nowNs += TIMER_INTERVAL_NS;
            session.onTimer(nowNs, isInputSuspended);
            session.continueEnding(nowNs);
        }
        return this;
    }

    Transcript setUnansweredRequests(boolean hasUnansweredRequests) {
        this.hasUnansweredRequests = hasUnansweredRequests;
        return this;
    }

    Transcript setInputSuspended(boolean isInputSuspended) {
        this.isInputSuspended = isInputSuspended;
        return this;
    }

    Transcript logOutForReset() {
        session.logOutForReset("Reset", Duration.ofSeconds(10).toNanos());
        return logOutForMove(10_000);
    }

    Transcript logOutForMove(long maxWaitMs) {
        session.logOutForMove("Moving", Duration.ofMillis(maxWaitMs).toNanos());
        session.continueEnding(nowNs);
        return this;
    }

    Transcript logOut() {
        session.logOut("Disabled", DisconnectReason.LOGOUT_BY_VENUE);
        return this;
    }

    Transcript closeConnection() {
        session.replaceDeferredRejects();
        return this;
    }

    Transcript setUnreadOutput(boolean mayHaveUnreadOutput) {
        this.mayHaveUnreadOutput = mayHaveUnreadOutput;
        return this;
    }

    Transcript setResending(boolean isResending) {
        this.isResending = isResending;
        return this;
    }

    /** Asserts the whole output since the last call. */
    Transcript expectOutput(String... expectedLines) {
        assertThat(takeOutput()).containsExactly(expectedLines);
        return this;
    }

    List<String> takeOutput() {
        List<String> lines = List.copyOf(outputLines);
        outputLines.clear();
        return lines;
    }

    @Override
    public FixWriter beginMessage(int msgType) {
        writer.begin(outputBuffer, 0, identity.getOutboundHeader(), msgType, nextOutboundSeqNum++, EPOCH_NS);
        return writer;
    }

    @Override
    public void sendMessage() {
        String text = Frames.toText(outputBuffer, 0, writer.finish());
        outputLines.add(text.substring(text.indexOf("35="), text.lastIndexOf("10="))
                .replace("49=V|56=B|", "")
                .replace(SENDING_TIME, ""));
        session.onMessageSent(nowNs);
    }

    @Override
    public long getNextOutboundSeqNum() {
        return nextOutboundSeqNum;
    }

    @Override
    public void onApplicationMessage(FixMessage request) {
        String prefix = session.isStaleRequest(request) ? "stale request " : "request ";
        outputLines.add(prefix + request.getLong(Tags.MSG_SEQ_NUM));
    }

    @Override
    public void resendMessages(long beginSeqNum, long endSeqNum, boolean isOpenEnded) {
        outputLines.add("resend " + beginSeqNum + "-" + endSeqNum);
    }

    @Override
    public boolean tryReserveBytes(int byteCount) {
        return true;
    }

    @Override
    public boolean tryReserveSpareBytes(int byteCount) {
        return false;
    }

    @Override
    public void onInvalidMessage() {}

    @Override
    public DirectBuffer encodeBusinessReject(FixMessage rejected) {
        return Frames.toBuffer("business reject " + rejected.getLong(Tags.MSG_SEQ_NUM));
    }

    @Override
    public void sendBusinessReject(DirectBuffer businessReject) {
        outputLines.add(Frames.toText(businessReject, 0, businessReject.capacity()));
    }

    @Override
    public void releaseBytes(int byteCount) {}

    @Override
    public long getInputDelayNs() {
        return 0;
    }

    @Override
    public boolean mayHaveUnreadOutput() {
        return mayHaveUnreadOutput;
    }

    @Override
    public boolean pollUnfinishedAnswers() {
        return false;
    }

    @Override
    public boolean hasCredentials(FixMessage logon) {
        return true;
    }

    @Override
    public boolean isResending() {
        return isResending;
    }

    @Override
    public boolean mayBrokerHaveGap() {
        return isResending;
    }

    @Override
    public boolean probeBrokerGap() {
        return false;
    }

    @Override
    public void endOutputWithoutLogout() {
        isResending = false;
    }

    @Override
    public boolean hasUnansweredRequests() {
        return hasUnansweredRequests;
    }

    @Override
    public void restartSession(LogonRequest logon, byte[] logonBytes) {
        outputLines.add("restart reset=" + logon.reset());
    }

    @Override
    public void disconnect(DisconnectReason reason, boolean afterOutput) {
        outputLines.add("disconnect " + reason);
    }

    private LogonRequest decodeLogon(String fields) {
        UnsafeBuffer frame = Frames.toBuffer(createFrame("35=A|" + fields));
        assertThat(message.parse(frame, 0, frame.capacity())).isTrue();
        return LogonRequest.decodeLogon(message, identity.getVersion(), rules, EPOCH_NS);
    }
}
