package io.holdfast.simulation;

/** The faults of one run that excuse something in the brokers' record. */
final class DeclaredFaults {
    boolean hasGatewayFault;
    int operatorCloseCount;
    long maxClockErrorNs;
}
