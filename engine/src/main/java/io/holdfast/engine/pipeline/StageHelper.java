package io.holdfast.engine.pipeline;

import io.holdfast.platform.SpinWait;
import io.holdfast.platform.Worker;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Runs the steps of some stages on a worker until they have had no backlog to work on for a while. */
public final class StageHelper implements Worker.Task {
    /** A step without a backlog counts as this many idle polls. */
    private static final int POLLS_PER_STEP = 100;

    private final Worker worker;
    private final Stage[] stages;
    private final BooleanSupplier hasBacklog;
    private final PipelineConfig config;
    private volatile boolean isAwake;

    public StageHelper(Worker worker, List<Stage> stages, BooleanSupplier hasBacklog, PipelineConfig config) {
        this.hasBacklog = hasBacklog;
        this.worker = worker;
        this.stages = stages.toArray(Stage[]::new);
        this.config = config;
    }

    public void wakeUp() {
        if (!isAwake) {
            isAwake = true;
            worker.submit(this);
        }
    }

    @Override
    public void run() {
        runSteps(stages, hasBacklog, config.maxStepsPerTask(), config.maxIdlePolls());
        isAwake = false;
    }

    @Override
    public void onComplete() {}

    private static void runSteps(Stage[] stages, BooleanSupplier hasBacklog, int maxStepCount, int maxIdlePolls) {
        long stepCount = 0;
        for (int idlePolls = 0; idlePolls <= maxIdlePolls && stepCount < maxStepCount; idlePolls++) {
            for (Stage stage : stages) {
                if (stage.tryRunStepOnHelper()) {
                    stepCount++;
                    idlePolls = hasBacklog.getAsBoolean() ? 0 : idlePolls + POLLS_PER_STEP;
                }
            }
            SpinWait.backOff(idlePolls);
        }
    }
}
