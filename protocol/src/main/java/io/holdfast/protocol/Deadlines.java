package io.holdfast.protocol;

/**
 * The times around an outage that depend on one another, across the classes of gateways and matchers. {@code DeadlinesTest}
 * asserts their order, and gives the reason for each relation.
 */
public final class Deadlines {
    private static final long MILLISECOND_NS = 1_000_000;

    // From a gateway's last commit, or its last message from a leader.

    /** An idle gateway commits a journal mark at this interval. */
    public static final long JOURNAL_MARK_INTERVAL_NS = 250 * MILLISECOND_NS;

    /** Most elections are shorter. A session then records the outage, and fetches paused reports from any replica. */
    public static final long SLOW_ELECTION_NS = 250 * MILLISECOND_NS;

    /** A gateway prepares for an outage: it stores its last commit, and expects the next leader to wait for its records. */
    public static final long OUTAGE_PREPARATION_NS = 500 * MILLISECOND_NS;

    /** An election gets this much time before any late response, even if the broker's backlog has used up the deadline. */
    public static final long MIN_ELECTION_WAIT_NS = 500 * MILLISECOND_NS;

    /** A leader may have withdrawn a window that it granted this long ago. */
    public static final long WINDOW_VALIDITY_NS = 750 * MILLISECOND_NS;

    /** This long without a commit is an outage. The leader withdraws its windows, and the history records it. */
    public static final long MIN_OUTAGE_NS = 1000 * MILLISECOND_NS;

    // From a request's arrival.

    /** A leader gets this much time to answer, even if the gateway's own delay has used up the deadline. */
    public static final long MIN_LEADER_WAIT_NS = 400 * MILLISECOND_NS;

    /** A request that a committing leader has left untransmitted for this long starts the load shedding of its firm. */
    public static final long MAX_QUEUE_WAIT_NS = 1000 * MILLISECOND_NS;

    /** The same for a wait in the socket. It is longer, because one firm's share is only three quarters of the capacity. */
    public static final long MAX_INPUT_WAIT_NS = 1350 * MILLISECOND_NS;

    /** The gateway stops waiting for the cluster, and sends a reject or a pending notice: a <em>late response</em>. */
    public static final long RESPONSE_DEADLINE_NS = 1100 * MILLISECOND_NS;

    /** At a gateway that is busy with rejects and notices, a late response takes along those that are due within this time, so that they share one record. */
    public static final long RESPONSE_RUN_INTERVAL_NS = 200 * MILLISECOND_NS;
    /** A pending notice stops waiting for the lookup of its order. */
    public static final long ORDER_LOOKUP_TIMEOUT_NS = 1250 * MILLISECOND_NS;

    /** A connection that a Logon elsewhere waits for is closed if it still has unanswered input. */
    public static final long UNANSWERED_INPUT_TIMEOUT_NS = 1300 * MILLISECOND_NS;

    /** Load shedding then rejects a request even if that saves the matchers no work. */
    public static final long MAX_SHED_WAIT_NS = 1200 * MILLISECOND_NS;

    /** It replaces {@link #RESPONSE_DEADLINE_NS} while the leader commits promptly. */
    public static final long BACKLOG_RESPONSE_DEADLINE_NS = 1400 * MILLISECOND_NS;

    /** The same for an untransmitted status request of a session that waits for nothing else. The rest is for its commit. */
    public static final long QUEUED_STATUS_DEADLINE_NS = 1700 * MILLISECOND_NS;

    /** The same for a transmitted status request, whose answer would follow its reject. */
    public static final long TRANSMITTED_STATUS_DEADLINE_NS = 1800 * MILLISECOND_NS;

    /** The promise: every request has a response by then. */
    public static final long MAX_RESPONSE_TIME_NS = 2000 * MILLISECOND_NS;

    // From the creation of a late response.

    /** It stops waiting for other nodes to store the copy of its request. */
    public static final long COPY_STORE_TIMEOUT_NS = 300 * MILLISECOND_NS;

    /** It stops waiting for the end of a resend, and passes between two of its batches. A request beyond {@link #RESPONSE_DEADLINE_NS} shortens it. */
    public static final long RESEND_BARRIER_TIMEOUT_NS = 600 * MILLISECOND_NS;

    private Deadlines() {}
}
