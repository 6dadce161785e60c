package io.holdfast.matcher.leader;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.TradingDay;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.platform.Environment;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** All the commands that a leader originates. */
public final class LeaderTasks {
    private final List<LeaderTask> tasks = new ArrayList<>();
    private final List<LeaderTask> reportingTasks = new ArrayList<>();
    private final BooleanSupplier mayCauseReports;
    private final Engine engine;
    private final VersionActivator activator;

    public LeaderTasks(
            ClusterConfig config,
            Environment environment,
            Engine engine,
            Proposer proposer,
            GatewayLiveness liveness,
            BooleanSupplier mayCauseReports,
            BooleanSupplier admitsOrders,
            IntSupplier commonVersion,
            LongSupplier agreedTimeNs) {
        this.engine = engine;
        this.mayCauseReports = mayCauseReports;

        MatcherSettings settings = config.matcherSettings();
        TradingDay tradingDay = settings.tradingDay();
        DefinitionImport definitions = new DefinitionImport(
                config,
                engine,
                proposer,
                new CloseSchedule(tradingDay, engine, agreedTimeNs, environment.getClock()),
                mayCauseReports);
        activator = new VersionActivator(engine, proposer, commonVersion);
        // The publisher needs an empty entry, so it goes first.
        tasks.add(new ChecksumPublisher(engine, proposer));
        tasks.add(activator);
        // A schedule applies only from its entry, so it must not wait for a gateway.
        tasks.add(definitions);
        reportingTasks.add(new BackgroundTicker(environment, engine, proposer));
        reportingTasks.add(new GatewayLossDetector(settings.gatewayLostTimeout(), engine, proposer, liveness));
        reportingTasks.add(new TradingHoursTicker(agreedTimeNs, engine, proposer));
        reportingTasks.add(new RandomEndProposer(environment.getRandom(), agreedTimeNs, engine, proposer));
        reportingTasks.add(new UncrossProposer(environment, agreedTimeNs, admitsOrders, engine, proposer));
        reportingTasks.add(new IndicationProposer(engine, proposer));
        if (tradingDay != null) {
            reportingTasks.add(new DayCloseScheduler(tradingDay, agreedTimeNs, engine, proposer));
        }
    }

    /** {@code majorityDayCount} returns how many leading days a majority has archived. */
    public void addArchiveTask(
            IntSupplier majorityDayCount, IntFunction<Optional<LocalDate>> dateSource, Proposer proposer) {
        tasks.add(new ArchiveAdvancer(engine.getArchive(), majorityDayCount, dateSource, proposer));
    }

    public void restartTasks(long nowNs) {
        for (int i = 0; i < tasks.size(); i++) {
            tasks.get(i).restartTask(nowNs);
        }
        reportingTasks.forEach(task -> task.restartTask(nowNs));
    }

    public void pollTasks(long nowNs) {
        if (!engine.isVersionServed()) {
            // No command may run under the rules of an older version.
            activator.pollTask(nowNs);
            return;
        }
        for (int i = 0; i < tasks.size(); i++) {
            tasks.get(i).pollTask(nowNs);
        }
        if (engine.getVenue().isVenueDefined() && !mayCauseReports.getAsBoolean()) {
            return;
        }
        for (int i = 0; i < reportingTasks.size(); i++) {
            reportingTasks.get(i).pollTask(nowNs);
        }
    }
}
