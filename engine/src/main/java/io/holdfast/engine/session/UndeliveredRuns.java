package io.holdfast.engine.session;

/**
 * The runs that a reset numbers again, because an undelivered local message must keep its position among the reports.
 *
 * @param endRun the run after the last such message
 * @param firstSeqNum the local messages of the first run below this number are delivered
 */
record UndeliveredRuns(long firstRun, long endRun, long firstSeqNum, long reportCount, long localMessageCount) {
    static final UndeliveredRuns NONE = new UndeliveredRuns(0, 0, 0, 0, 0);

    /** For runs that keep their numbers. {@code localMessageCount} includes the session messages among them. */
    static UndeliveredRuns forKeptRuns(long reportCount, long localMessageCount) {
        return new UndeliveredRuns(0, 0, 0, reportCount, localMessageCount);
    }
}
