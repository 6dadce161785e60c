package io.holdfast.loadgen.options;

/**
 * What brokers do, during the load, that burdens a venue. The sessions of the first three kinds are the busiest ones,
 * and are left out of the latency figures.
 *
 * @param slowReaderCount sessions that read about 25 KB/s
 * @param nonReaderCount sessions that read nothing until the load ends
 * @param resendRequesterCount sessions that ask for the whole day (1 to 0), again a second after each resend ends
 * @param disconnectsPerSecond how often a random session closes its socket without a Logout
 * @param resetsPerSecond how often a random idle session logs out, and logs on with ResetSeqNumFlag(141)
 * @param duplicateRatio how often, per order request, a request reuses an earlier ClOrdID, and how often one names an
 *     earlier ClOrdID, which may be superseded, refused or pending
 * @param massRequestRatio mass cancels and mass status requests, each on one symbol, per order request
 */
public record Misbehavior(
        int slowReaderCount,
        int nonReaderCount,
        int resendRequesterCount,
        double disconnectsPerSecond,
        double resetsPerSecond,
        double duplicateRatio,
        double massRequestRatio) {
    public static final Misbehavior NONE = new Misbehavior(0, 0, 0, 0, 0, 0, 0);

    public Misbehavior {
        Ranges.checkRange("slowReaderCount", slowReaderCount, 0, 1_000_000);
        Ranges.checkRange("nonReaderCount", nonReaderCount, 0, 1_000_000);
        Ranges.checkRange("resendRequesterCount", resendRequesterCount, 0, 1_000_000);
        Ranges.checkRange("disconnectsPerSecond", disconnectsPerSecond, 0, 10_000);
        Ranges.checkRange("resetsPerSecond", resetsPerSecond, 0, 10_000);
        Ranges.checkRange("duplicateRatio", duplicateRatio, 0, 1);
        Ranges.checkRange("massRequestRatio", massRequestRatio, 0, 1);
    }
}
