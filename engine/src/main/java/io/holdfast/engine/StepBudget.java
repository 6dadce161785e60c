package io.holdfast.engine;

import java.util.function.BooleanSupplier;

/** Decides when an {@code applyEntry} call yields. It changes where an entry is split, never what the entry does. */
final class StepBudget {
    private final VenueState venue;
    private final int operationsPerStep;
    private final BooleanSupplier backPressure;
    private long reportCountLimit;

    StepBudget(VenueState venue, int operationsPerStep, BooleanSupplier backPressure) {
        this.venue = venue;
        this.operationsPerStep = operationsPerStep;
        this.backPressure = backPressure;
    }

    /** Back pressure is checked here alone, so a backlog passes its limit by at most one step's output. */
    void startStep() {
        reportCountLimit = venue.getReportCount() + (backPressure.getAsBoolean() ? 0 : operationsPerStep);
    }

    /** Charges work other than reports, each of which counts as one operation by itself. */
    void chargeOperations(int operationCount) {
        reportCountLimit -= operationCount;
    }

    boolean isExhausted() {
        return venue.getReportCount() >= reportCountLimit;
    }
}
