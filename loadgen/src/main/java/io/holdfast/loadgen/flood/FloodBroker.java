package io.holdfast.loadgen.flood;

import io.holdfast.config.BrokerEntry;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Network;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Places a flood's resting orders, and then runs its steps from {@link #startFlood} until {@link #stopFlood}. It logs on
 * again whenever it has lost its session. Any thread may call the public methods other than {@link #doWork}.
 */
public final class FloodBroker implements Agent {
    private static final long FAILED_LOGON_DELAY_NS = 100_000_000L;
    private static final long HEARTBEAT_INTERVAL_NS = 60_000_000_000L;

    /** Of unanswered requests. A longer queue would be shed, and the preparation would wait for ever for their answers. */
    private static final int PREPARATION_WINDOW = 1000;

    private final Network network;
    private final Clock clock;
    private final Plan plan;
    private final AtomicLong requestCount = new AtomicLong();
    private final AtomicLongArray answerCounts = new AtomicLongArray(Answer.values().length);

    /** The answers since the steps last started again, because one may arrive before the step that waits for it. */
    private final long[] roundAnswerCounts = new long[Answer.values().length];

    private volatile Stage stage = Stage.PREPARING;
    private volatile String logoutText = "";
    private @Nullable FloodConnection connection;
    private boolean isLoggedOn;
    private long nextConnectNs;
    private long nextHeartbeatNs;
    private List<Step> steps;
    private int stepIndex;
    private long stepRequestCount;

    /**
     * What a {@link FloodBroker} does.
     *
     * @param symbol one that no other broker trades
     * @param bookDepth the resting orders of a deep book, at most {@link Flood#MAX_BOOK_DEPTH}
     * @param sessionCount how many sessions of the firm send, each with a part of that book
     */
    public record Plan(
            Flood flood,
            BrokerEntry broker,
            boolean isDropCopy,
            String symbol,
            int bookDepth,
            int sessionCount,
            long seed) {
        List<Step> listSteps() {
            return isDropCopy ? List.of(Step.WAIT_FOR_EVER) : flood.listSteps(bookDepth, sessionCount, seed);
        }
    }

    private enum Stage {
        PREPARING,
        PREPARED,
        FLOODING,
        STOPPED
    }

    public FloodBroker(Plan plan, Network network, Clock clock) {
        this.plan = plan;
        this.network = network;
        this.clock = clock;
        steps = List.of(
                plan.isDropCopy()
                        ? Step.placeOrders(0)
                        : plan.flood().createPreparationStep(plan.bookDepth(), plan.sessionCount()));
        nextConnectNs = clock.getNanoTime();
        nextHeartbeatNs = nextConnectNs + HEARTBEAT_INTERVAL_NS;
    }

    /** Tells whether the resting orders are placed. */
    public boolean isPrepared() {
        return stage != Stage.PREPARING;
    }

    /** Valid once {@link #isPrepared} holds. */
    public void startFlood() {
        stage = Stage.FLOODING;
    }

    /** Drops the connection. */
    public void stopFlood() {
        stage = Stage.STOPPED;
    }

    /** Returns how many messages the steps have produced, including the resting orders. */
    public long getRequestCount() {
        return requestCount.get();
    }

    @SuppressWarnings("EnumOrdinal")
    public long getAnswerCount(Answer answer) {
        return answerCounts.get(answer.ordinal());
    }

    public String describeSteps() {
        return plan.listSteps().toString();
    }

    /** Returns the Text of the last Logout that had one, or "". */
    public String getLogoutText() {
        return logoutText;
    }

    @Override
    public int doWork(long nowNs) {
        if (connection == null || connection.isClosed()) {
            isLoggedOn = false;
            if (stage != Stage.STOPPED && nowNs - nextConnectNs >= 0) {
                nextConnectNs = nowNs + FAILED_LOGON_DELAY_NS;
                Step step = steps.get(stepIndex);
                long gapLength = step.request() == Request.RESENT_SELL ? step.requestCount() - stepRequestCount : 0;
                long firstSeqNum = connection == null || gapLength == 0 ? 1 : connection.getNextSeqNum();
                connection = new FloodConnection(
                        network, plan.broker(), firstSeqNum, gapLength, clock.getEpochNanos(), this::onMessage);
            }
            return 0;
        }
        if (stage == Stage.STOPPED) {
            connection.close();
            return 0;
        }
        return isLoggedOn ? sendMessages(connection, nowNs) : 0;
    }

    private int sendMessages(FloodConnection target, long nowNs) {
        if (nowNs - nextHeartbeatNs >= 0 && target.hasOutputCapacity()) {
            nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
            target.beginMessage(MsgTypes.HEARTBEAT, clock.getEpochNanos());
            target.finishMessage();
        }
        int workCount = stage == Stage.PREPARED ? 0 : continueStep(target);
        target.flushOutput();
        return workCount;
    }

    @SuppressWarnings("EnumOrdinal")
    private int continueStep(FloodConnection target) {
        Step step = steps.get(stepIndex);
        long epochNs = clock.getEpochNanos();
        int workCount = 0;
        long endCount = stage == Stage.PREPARING
                ? Math.min(step.requestCount(), roundAnswerCounts[step.answer().ordinal()] + PREPARATION_WINDOW)
                : step.requestCount();
        for (; stepRequestCount < endCount && isLoggedOn && target.hasOutputCapacity(); stepRequestCount++) {
            Request request = step.request();
            request.writeBody(
                    target.beginMessage(request.msgType, epochNs),
                    requestCount.incrementAndGet(),
                    step.requestCount(),
                    plan.symbol(),
                    epochNs);
            target.finishMessage();
            isLoggedOn = request != Request.LOGOUT;
            workCount++;
        }
        if (stepRequestCount == step.requestCount()
                && roundAnswerCounts[step.answer().ordinal()] >= step.answerCount()) {
            finishStep();
            workCount++;
        }
        return workCount;
    }

    private void finishStep() {
        stepRequestCount = 0;
        stepIndex = (stepIndex + 1) % steps.size();
        if (stepIndex == 0) {
            Arrays.fill(roundAnswerCounts, 0);
        }
        if (stage == Stage.PREPARING) {
            steps = plan.listSteps();
            stage = Stage.PREPARED;
        }
    }

    @SuppressWarnings("EnumOrdinal")
    private void onMessage(FixMessage message) {
        Answer answer = Answer.classifyMessage(message);
        answerCounts.incrementAndGet(answer.ordinal());
        roundAnswerCounts[answer.ordinal()]++;
        if (answer == Answer.LOGON) {
            isLoggedOn = true;
            nextConnectNs = clock.getNanoTime();
        } else if (message.getMsgType() == MsgTypes.TEST_REQUEST
                && connection != null
                && connection.hasOutputCapacity()) {
            // Without this confirmation the next Logon would repeat the reports.
            connection
                    .beginMessage(MsgTypes.HEARTBEAT, clock.getEpochNanos())
                    .putText(Tags.TEST_REQ_ID, message.getString(Tags.TEST_REQ_ID));
            connection.finishMessage();
            connection.flushOutput();
        } else if (answer == Answer.LOGOUT && connection != null) {
            if (message.hasField(Tags.TEXT)) {
                logoutText = message.getString(Tags.TEXT);
            }
            connection.close();
        }
    }
}
