package io.holdfast.simulation;

import io.holdfast.loadgen.check.VenueRules;
import java.util.ArrayList;
import java.util.List;

/** The faults of one run that excuse something in the brokers' record. */
final class DeclaredFaults {
    boolean hasGatewayFault;
    int operatorCloseCount;
    boolean hasUsedKillSwitch;
    final List<VenueRules.FirmBlock> firmBlocks = new ArrayList<>();
    long maxClockErrorNs;

    /** A majority of the matchers may have wrong clocks, so log time may pass the close and then step back. */
    boolean mayHaveWrongLogTime;
}
