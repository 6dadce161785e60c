package io.holdfast.simulation;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.check.VenueEvents;
import io.holdfast.loadgen.check.VenueRules;
import io.holdfast.protocol.FailedRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The faults of one run that excuse something in the brokers' record. */
final class DeclaredFaults {
    boolean hasGatewayFault;

    /** From the sending of each close until its confirmation, if any, on the brokers' clock. */
    final List<Interval> operatorCloses = new ArrayList<>();

    /** When a kill switch may have entered the log, on the brokers' clock. */
    final Map<String, Interval> killSwitchesByFirm = new HashMap<>();

    /** Null unless the operator has changed the calendar. */
    VenueEvents.CalendarChange calendarChange;

    final InstrumentCommands instrumentCommands = new InstrumentCommands();

    final List<VenueRules.FirmBlock> firmBlocks = new ArrayList<>();

    final List<FailedRequest> quarantinedRequests = new ArrayList<>();
    final List<FailedRequest> quarantinedCancels = new ArrayList<>();

    long maxClockErrorNs;

    /** A majority of the matchers may have wrong clocks, so log time may pass the close and then step back. */
    boolean mayHaveWrongLogTime;
}
