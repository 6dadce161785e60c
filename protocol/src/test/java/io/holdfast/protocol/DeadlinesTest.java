package io.holdfast.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeadlinesTest {
    @Test
    void gatewayPreparesForAnOutageAfterAnElectionAndBeforeTheMatchersDeclareOne() {
        assertThat(Deadlines.OUTAGE_PREPARATION_NS)
                .isStrictlyBetween(Deadlines.SLOW_ELECTION_NS, Deadlines.MIN_OUTAGE_NS);
    }

    @Test
    void gatewayPreparesForAnOutageBeforeItsFirstLateResponse() {
        assertThat(Deadlines.OUTAGE_PREPARATION_NS).isLessThanOrEqualTo(Deadlines.MIN_ELECTION_WAIT_NS);
    }

    /** The last commit before a grant can be one journal mark old. */
    @Test
    void windowExpiresBeforeTheLeaderWithdrawsIt() {
        assertThat(Deadlines.JOURNAL_MARK_INTERVAL_NS + Deadlines.WINDOW_VALIDITY_NS)
                .isLessThanOrEqualTo(Deadlines.MIN_OUTAGE_NS);
    }

    /** Only after an outage does the leader let held cancels precede new orders. */
    @Test
    void stallThatHoldsACancelIsAnOutage() {
        assertThat(Deadlines.MIN_OUTAGE_NS).isLessThan(Deadlines.RESPONSE_DEADLINE_NS);
    }

    @Test
    void minimumWaitsDoNotExtendTheDeadlineOfAPromptlyReadRequest() {
        assertThat(Math.max(Deadlines.MIN_LEADER_WAIT_NS, Deadlines.MIN_ELECTION_WAIT_NS))
                .isLessThan(Deadlines.RESPONSE_DEADLINE_NS);
    }

    @Test
    void loadSheddingStartsBeforeALateResponse() {
        assertThat(Deadlines.MAX_QUEUE_WAIT_NS).isLessThan(Deadlines.RESPONSE_DEADLINE_NS);
        assertThat(Deadlines.MAX_SHED_WAIT_NS).isLessThan(Deadlines.BACKLOG_RESPONSE_DEADLINE_NS);
        assertThat(Deadlines.MAX_INPUT_WAIT_NS + Deadlines.MIN_LEADER_WAIT_NS)
                .isLessThan(Deadlines.MAX_RESPONSE_TIME_NS);
    }

    @Test
    void statusRequestIsTransmittedOnlyWhileItsAnswerCanComeInTime() {
        assertThat(Deadlines.QUEUED_STATUS_DEADLINE_NS)
                .isStrictlyBetween(Deadlines.BACKLOG_RESPONSE_DEADLINE_NS, Deadlines.TRANSMITTED_STATUS_DEADLINE_NS);
        assertThat(Deadlines.TRANSMITTED_STATUS_DEADLINE_NS).isLessThan(Deadlines.MAX_RESPONSE_TIME_NS);
    }

    @Test
    void connectionStaysOpenUntilItsRequestsHaveLateResponses() {
        assertThat(Deadlines.ORDER_LOOKUP_TIMEOUT_NS)
                .isStrictlyBetween(Deadlines.RESPONSE_DEADLINE_NS, Deadlines.UNANSWERED_INPUT_TIMEOUT_NS);
    }

    /** A late response waits for its copies and for a resend at the same time. */
    @Test
    void lateResponseLeavesWithinThePromisedTime() {
        long delayNs = Math.max(Deadlines.COPY_STORE_TIMEOUT_NS, Deadlines.RESEND_BARRIER_TIMEOUT_NS);

        assertThat(Deadlines.ORDER_LOOKUP_TIMEOUT_NS + delayNs).isLessThan(Deadlines.MAX_RESPONSE_TIME_NS);
    }

    /** The wait for a resend is then shorter by as much as the deadline is later. */
    @Test
    void lateResponseUnderACommittingLeaderLeavesWithinThePromisedTime() {
        assertThat(Deadlines.BACKLOG_RESPONSE_DEADLINE_NS + Deadlines.COPY_STORE_TIMEOUT_NS)
                .isLessThan(Deadlines.MAX_RESPONSE_TIME_NS);
    }
}
