package io.holdfast.engine;

import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.DefineVenueDecoder;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the trading day ends. From cluster version 3, an entry at or after the scheduled close ends the day before
 * its first command. Any number of missed closes become one.
 *
 * <p>Replicas may have different time zone rules, so the log holds the schedule as anchors: closes that repeat every 24
 * hours until the next anchor.
 */
public final class DayCloser {
    /** The next close while the log holds no anchors. */
    public static final long NEVER = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(DayCloser.class);
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);

    /** An entry whose time is further before the last close than this moves that close back to its own time. */
    private static final long MAX_CLOSE_LEAD_NS = TimeUnit.MINUTES.toNanos(1);

    private final VenueState venue;
    private final ActiveVersion version;
    private final CloseAction closeAction;

    /** Ends the day that was to end at {@code closeTimeNs}, in the entry with {@code timestampNs}. After missed closes, {@code lastEndedEpochDay} is the date of the last one. */
    interface CloseAction {
        void closeDay(long closeTimeNs, long timestampNs, int lastEndedEpochDay);
    }

    DayCloser(VenueState venue, ActiveVersion version, CloseAction closeAction) {
        this.venue = venue;
        this.version = version;
        this.closeAction = closeAction;
    }

    public long getScheduleFingerprint() {
        return venue.getScheduleFingerprint();
    }

    /** Returns the time of the last close, or of the first DefineVenue or a change of schedule if that is later. */
    public long getLastCloseTimeNs() {
        return venue.getLastDayCloseTimeNs();
    }

    /** Returns when the matcher that last defined the venue read its cluster.toml, or 0 if that is unknown. */
    public long getConfigTimeNs() {
        return venue.getConfigTimeNs();
    }

    /** Unlike {@link #getLastCloseTimeNs}, it stays when the schedule changes, which frees no ClOrdID. */
    public long getDayStartNs() {
        long keptNs = venue.getKeptDayStartNs();
        return keptNs == 0 ? getLastCloseTimeNs() : Math.min(keptNs, getLastCloseTimeNs());
    }

    /** Returns the last ExecID before the last close, or 0 if that close preceded cluster version 5. */
    public long getCloseExecId() {
        return venue.getCloseExecId();
    }

    public long getNextCloseTimeNs() {
        return findNextCloseNs(getLastCloseTimeNs());
    }

    /** Returns the date of the next scheduled close, or without a schedule that of {@code timestampNs} in UTC. */
    public int getTradeEpochDay(long timestampNs) {
        long closeNs = getNextCloseTimeNs();
        return (int) Math.floorDiv(
                closeNs == NEVER ? timestampNs : closeNs + TimeUnit.SECONDS.toNanos(venue.getCloseDateShiftS()),
                DAY_NS);
    }

    /** Tells whether a wrong clock dated the last close, which any entry corrects. */
    public boolean isLastCloseInFuture(long agreedTimeNs) {
        // The margin covers a log time that is seconds ahead of the agreed time.
        return getLastCloseTimeNs() - agreedTimeNs > 2 * MAX_CLOSE_LEAD_NS;
    }

    /** Returns whether the day has ended. An empty entry ends none, because it may be stamped without an agreed time. */
    boolean startEntry(long timestampNs, boolean hasCommands) {
        if (getLastCloseTimeNs() - timestampNs > MAX_CLOSE_LEAD_NS && version.isAtLeast(ClusterVersion.V2)) {
            // After the log time has stepped back, a close in its future would void every scheduled close until then.
            venue.setLastDayCloseTimeNs(timestampNs);
        }
        if (timestampNs < getDayStartNs()) {
            // Log time has stepped back, and a gateway tells the day of a report by its time.
            venue.setKeptDayStartNs(timestampNs);
        }
        long closeNs = getNextCloseTimeNs();
        if (!hasCommands || timestampNs < closeNs) {
            return false;
        }
        while (findNextCloseNs(closeNs) <= timestampNs) {
            closeNs = findNextCloseNs(closeNs);
        }
        return closeDay(closeNs, timestampNs);
    }

    /** Returns whether the day has ended. {@code scheduledTimeNs} is 0 for an operator's close. */
    boolean closeDay(long scheduledTimeNs, long timestampNs) {
        // Of several missed closes, the first one dates the day.
        long closeTimeNs = Math.min(getNextCloseTimeNs(), scheduledTimeNs == 0 ? timestampNs : scheduledTimeNs);
        // An operator's close on the evening before a trading date does not end that date.
        int tradeEpochDay =
                getTradeEpochDay(timestampNs) - (scheduledTimeNs == 0 && precedesTradeDate(timestampNs) ? 1 : 0);
        if (scheduledTimeNs == 0) {
            startDay(timestampNs);
        } else if (scheduledTimeNs > getLastCloseTimeNs()) {
            LOG.info("closing the trading day that ended at {}", Instant.EPOCH.plusNanos(scheduledTimeNs));
            startDay(scheduledTimeNs);
        } else {
            return false;
        }
        venue.setKeptDayStartNs(timestampNs);
        closeAction.closeDay(closeTimeNs, timestampNs, Math.max(tradeEpochDay, getTradeEpochDay(timestampNs) - 1));
        return true;
    }

    void defineSchedule(DefineVenueDecoder command, long timestampNs) {
        if (venue.getSequenceLease() == 0 || getScheduleFingerprint() != command.scheduleFingerprint()) {
            // The first trading day or a new schedule starts now, so no earlier scheduled close is due.
            venue.setScheduleFingerprint(command.scheduleFingerprint());
            venue.setKeptDayStartNs(getDayStartNs());
            startDay(timestampNs);
        }
        if (version.isAtLeast(ClusterVersion.V4)) {
            venue.setConfigTimeNs(Math.max(0, command.configTimeNs()));
        }
        if (version.isAtLeast(ClusterVersion.V5)
                && command.actingVersion() >= DefineVenueDecoder.closeDateShiftSSinceVersion()) {
            venue.setCloseDateShiftS(command.closeDateShiftS());
        }
        if (version.isAtLeast(ClusterVersion.V3)) {
            for (int index = 0; index < DefineVenueDecoder.closeAnchorsNsLength(); index++) {
                venue.setCloseAnchorNs(index, command.scheduleFingerprint() == 0 ? 0 : command.closeAnchorsNs(index));
            }
        }
    }

    /** Tells whether a local midnight lies between {@code timestampNs} and the next scheduled close. A close at 00:00 ends the earlier date. */
    private boolean precedesTradeDate(long timestampNs) {
        // The low half of the fingerprint is the close's local second of the day, plus 1.
        int closeSecond = (int) getScheduleFingerprint() - 1;
        return closeSecond > 0
                && getNextCloseTimeNs() != NEVER
                && getNextCloseTimeNs() - timestampNs > TimeUnit.SECONDS.toNanos(closeSecond);
    }

    void startDay(long timeNs) {
        venue.setLastDayCloseTimeNs(Math.max(timeNs, getLastCloseTimeNs()));
    }

    /** Returns the first close after {@code timeNs}. The first anchor also repeats backwards. */
    private long findNextCloseNs(long timeNs) {
        for (int index = 0; venue.getCloseAnchorNs(index) > 0; index++) {
            long anchorNs = venue.getCloseAnchorNs(index);
            long dayCount = Math.floorDiv(timeNs - anchorNs, DAY_NS) + 1;
            long closeNs = anchorNs + (index == 0 ? dayCount : Math.max(0, dayCount)) * DAY_NS;
            long nextAnchorNs = venue.getCloseAnchorNs(index + 1);
            // An anchor replaces the repetition that is nearest to it.
            if (nextAnchorNs <= 0 || closeNs < nextAnchorNs - DAY_NS / 2) {
                return closeNs;
            }
        }
        return NEVER;
    }
}
