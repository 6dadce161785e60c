package io.holdfast.loadgen.options;

import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.check.VenueRules;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one load run.
 *
 * @param rate new orders, cancels and replaces per second, over all selected sessions
 * @param duration of the timed phase
 * @param warmUp load before the timed phase, which is checked but not timed
 * @param restingOrderCount how many orders are placed before the load, which then holds the book near that size
 * @param threadCount how many event loops share the sessions; 0 chooses by the rate and the machine
 * @param usesRegulatoryFields orders have those fields and include short sales, and half of the cancels and replaces name the OrderID alone
 * @param usesLongFields IDs have 40 characters, and regulatory fields include up to twelve parties
 * @param orderTermsRatio the part of the orders that are post-only, have a MaxFloor or have a MinQty, where their type allows it
 * @param expireDate the ExpireDate, as YYYYMMDD, of half of the good-till-date orders. The others have {@link #DISTANT_EXPIRE_DATE}.
 * @param tlsContext null for plain TCP
 * @param feeds null for a run without subscribers of market data
 */
public record LoadOptions(
        VenueDescription venue,
        double rate,
        Duration duration,
        Duration warmUp,
        int restingOrderCount,
        long seed,
        int threadCount,
        TrafficShape traffic,
        boolean usesRegulatoryFields,
        boolean usesLongFields,
        double orderTermsRatio,
        int expireDate,
        SessionSettings sessions,
        Misbehavior misbehavior,
        AuditSettings audit,
        CheckOptions check,
        @Nullable SSLContext tlsContext,
        @Nullable FeedOptions feeds) {
    public static final int DISTANT_EXPIRE_DATE = 9999_12_31;

    public LoadOptions {
        Ranges.checkRange("rate", rate, 0, 100_000_000);
        Ranges.checkRange("duration in seconds", (double) duration.toSeconds(), 0, 86_400);
        Ranges.checkRange("warmUp in seconds", (double) warmUp.toSeconds(), 0, 86_400);
        Ranges.checkRange("restingOrderCount", restingOrderCount, 0, Integer.MAX_VALUE);
        Ranges.checkRange("orderTermsRatio", orderTermsRatio, 0, 1);
        Ranges.checkRange("threadCount", threadCount, 0, 256);
    }

    public static Builder builder(VenueDescription venue) {
        return new Builder(venue);
    }

    /** Starts from 10,000 requests/s for 10 s after 5 s of warm-up, with well-behaved brokers and no preload. */
    public static final class Builder {
        private VenueDescription venue;
        private double rate = 10_000;
        private Duration duration = Duration.ofSeconds(10);
        private Duration warmUp = Duration.ofSeconds(5);
        private int restingOrderCount;
        private long seed = 1;
        private int threadCount;
        private TrafficShape traffic = TrafficShape.DEFAULT;
        private boolean usesRegulatoryFields;
        private boolean usesLongFields;
        private double orderTermsRatio;
        private int expireDate = DISTANT_EXPIRE_DATE;
        private VenueRules rules = VenueRules.UNKNOWN;
        private SessionSettings sessions = SessionSettings.DEFAULT;
        private Misbehavior misbehavior = Misbehavior.NONE;
        private AuditSettings audit = AuditSettings.DEFAULT;
        private CheckOptions check = CheckOptions.DEFAULT;
        private @Nullable SSLContext tlsContext;
        private @Nullable FeedOptions feeds;

        private Builder(VenueDescription venue) {
            this.venue = venue;
        }

        public Builder setVenue(VenueDescription venue) {
            this.venue = venue;
            return this;
        }

        public Builder setRate(double rate) {
            this.rate = rate;
            return this;
        }

        public Builder setDuration(Duration duration) {
            this.duration = duration;
            return this;
        }

        public Builder setWarmUp(Duration warmUp) {
            this.warmUp = warmUp;
            return this;
        }

        public Builder setRestingOrderCount(int restingOrderCount) {
            this.restingOrderCount = restingOrderCount;
            return this;
        }

        public Builder setSeed(long seed) {
            this.seed = seed;
            return this;
        }

        public Builder setThreadCount(int threadCount) {
            this.threadCount = threadCount;
            return this;
        }

        public Builder setTraffic(TrafficShape traffic) {
            this.traffic = traffic;
            return this;
        }

        public Builder setUsesLongFields(boolean usesLongFields) {
            this.usesLongFields = usesLongFields;
            return this;
        }

        public Builder setUsesRegulatoryFields(boolean usesRegulatoryFields) {
            this.usesRegulatoryFields = usesRegulatoryFields;
            return this;
        }

        public Builder setExpireDate(int expireDate) {
            this.expireDate = expireDate;
            return this;
        }

        public Builder setOrderTermsRatio(double orderTermsRatio) {
            this.orderTermsRatio = orderTermsRatio;
            return this;
        }

        public Builder setRules(VenueRules rules) {
            this.rules = rules;
            return this;
        }

        public Builder setSessions(SessionSettings sessions) {
            this.sessions = sessions;
            return this;
        }

        public Builder setMisbehavior(Misbehavior misbehavior) {
            this.misbehavior = misbehavior;
            return this;
        }

        public Builder setAudit(AuditSettings audit) {
            this.audit = audit;
            return this;
        }

        public Builder setCheck(CheckOptions check) {
            this.check = check;
            return this;
        }

        public Builder setTlsContext(@Nullable SSLContext tlsContext) {
            this.tlsContext = tlsContext;
            return this;
        }

        public Builder setFeeds(@Nullable FeedOptions feeds) {
            this.feeds = feeds;
            return this;
        }

        public LoadOptions build() {
            return new LoadOptions(
                    venue,
                    rate,
                    duration,
                    warmUp,
                    restingOrderCount,
                    seed,
                    threadCount,
                    traffic,
                    usesRegulatoryFields,
                    usesLongFields,
                    orderTermsRatio,
                    expireDate,
                    sessions,
                    misbehavior,
                    audit,
                    check.withRules(rules),
                    tlsContext,
                    feeds);
        }
    }
}
