package io.holdfast.matcher.budget;

import io.holdfast.config.Metrics;

/** The gauges of one matcher's budgets. */
final class BudgetMetrics {
    private static final String BUDGET_HELP = "What this matcher has of a resource.";
    private static final String USAGE_HELP =
            "What counts against the budget, with the reserve for cancels and snapshots.";

    private final Metrics.Gauge memoryBudget;
    private final Metrics.Gauge diskBudget;
    private final Metrics.Gauge memoryUsage;
    private final Metrics.Gauge diskUsage;
    private final Metrics.Gauge restrictedSessionCount;

    BudgetMetrics(Metrics metrics) {
        memoryBudget = metrics.addGauge("budget_bytes", BUDGET_HELP, "resource", "memory");
        diskBudget = metrics.addGauge("budget_bytes", BUDGET_HELP, "resource", "disk");
        memoryUsage = metrics.addGauge("budget_used_bytes", USAGE_HELP, "resource", "memory");
        diskUsage = metrics.addGauge("budget_used_bytes", USAGE_HELP, "resource", "disk");
        restrictedSessionCount =
                metrics.addGauge("restricted_sessions", "Sessions whose new orders are refused for a storage budget.");
    }

    void setValues(StorageSize usage, StorageSize budget, int restrictedCount) {
        memoryBudget.setValue(budget.memoryBytes());
        diskBudget.setValue(budget.diskBytes());
        memoryUsage.setValue(usage.memoryBytes());
        diskUsage.setValue(usage.diskBytes());
        restrictedSessionCount.setValue(restrictedCount);
    }
}
