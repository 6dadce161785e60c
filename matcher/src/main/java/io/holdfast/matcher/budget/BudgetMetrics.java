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
    private final Metrics.Gauge suspendedSessionCount;
    private final Metrics.Gauge requiredDiskBytes;

    BudgetMetrics(Metrics metrics) {
        memoryBudget = metrics.addGauge("budget_bytes", BUDGET_HELP, "resource", "memory");
        diskBudget = metrics.addGauge("budget_bytes", BUDGET_HELP, "resource", "disk");
        memoryUsage = metrics.addGauge("budget_used_bytes", USAGE_HELP, "resource", "memory");
        diskUsage = metrics.addGauge("budget_used_bytes", USAGE_HELP, "resource", "disk");
        restrictedSessionCount =
                metrics.addGauge("restricted_sessions", "Sessions whose new orders are refused for a storage budget.");
        suspendedSessionCount = metrics.addGauge(
                "suspended_sessions", "Sessions that get a Logout instead of a response, for a storage budget.");
        requiredDiskBytes = metrics.addGauge(
                "disk_required_bytes",
                "The disk usage without the reserve for the longest fields and the open day's archive.");
    }

    void setValues(
            StorageSize usage, StorageSize required, StorageSize budget, int restrictedCount, int suspendedCount) {
        memoryBudget.setValue(budget.memoryBytes());
        diskBudget.setValue(budget.diskBytes());
        memoryUsage.setValue(usage.memoryBytes());
        diskUsage.setValue(usage.diskBytes());
        restrictedSessionCount.setValue(restrictedCount);
        suspendedSessionCount.setValue(suspendedCount);
        requiredDiskBytes.setValue(required.diskBytes());
    }
}
