package io.holdfast.node.flight;

import io.holdfast.admin.FlightLog;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.config.Metrics;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.node.flight.SampleRing.Stage;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.PeakDuration;
import io.holdfast.protocol.sbe.NodeState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the peak of every histogram, the event loops' iterations and the run-queue delays of the threads that an order waits
 * for. No other thread ever waits for it. See journal/decisions/flight-recorder.md.
 */
public final class FlightRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(FlightRecorder.class);
    private static final long SAMPLE_INTERVAL_NS = 10_000_000;
    private static final String MAIN_LOOP_NAME = "main";
    private static final String LOG_WRITER_THREAD_NAME = "raft-writer";

    /** Lets the other threads start, and so get their names. */
    private static final long START_DELAY_NS = 200_000_000;

    private final EventLoop loop;
    private final Metrics metrics;
    private final Map<String, PeakDuration> iterationPeaks;
    private final List<Stage> stages = new ArrayList<>();
    private final Map<NodeState, List<String>> stateNames = new EnumMap<>(NodeState.class);
    private Metrics.@Nullable Gauge snapshotGauge;
    private boolean isFailing;

    private FlightRecorder(EventLoop loop, Metrics metrics) {
        this.loop = loop;
        this.metrics = metrics;
        iterationPeaks = loop.getIterationPeaks(MAIN_LOOP_NAME);
        for (Metrics.Metric metric : metrics.listMetrics()) {
            String name = metric.getDescriptor().name();
            if (metric instanceof Metrics.Histogram histogram) {
                stages.add(new Stage(name.replace("_seconds", ""), histogram.getPeak()::takePeakNs));
            } else if (metric instanceof Metrics.Gauge gauge && name.equals("snapshot_writing")) {
                snapshotGauge = gauge;
            }
        }
        iterationPeaks.forEach((name, peak) -> stages.add(new Stage(formatStage(name, "loop"), peak::takePeakNs)));
        addRunQueue(MAIN_LOOP_NAME, Path.of("/proc/thread-self"));
    }

    /** Call it on the thread of {@code loop}, before that runs. */
    public static void startRecording(EventLoop loop, Metrics metrics) {
        Thread.ofPlatform().name("flight-recorder").daemon().start(new FlightRecorder(loop, metrics)::recordForEver);
    }

    private static String formatStage(String threadName, String suffix) {
        return threadName.replace('-', '_') + "_" + suffix;
    }

    private void recordForEver() {
        LockSupport.parkNanos(START_DELAY_NS);
        addOtherRunQueues();
        SampleRing ring = new SampleRing(stages, this::describeState, this::saveEvents);
        while (true) {
            ring.takeSample(loop.getClock().getEpochNanos());
            LockSupport.parkNanos(SAMPLE_INTERVAL_NS);
        }
    }

    private void addOtherRunQueues() {
        try (Stream<Path> directories = Files.list(Path.of("/proc/self/task"))) {
            for (Path directory : directories.toList()) {
                String name = ThreadNames.readName(directory);
                if (iterationPeaks.containsKey(name) || name.equals(LOG_WRITER_THREAD_NAME)) {
                    addRunQueue(name, directory);
                }
            }
        } catch (IOException e) {
            LOG.debug("the threads cannot be listed: {}", e.getMessage());
        }
    }

    private void addRunQueue(String threadName, Path directory) {
        try {
            stages.add(new Stage(formatStage(threadName, "run_queue"), new RunQueueTimer(directory)::takeDelayNs));
        } catch (IOException e) {
            LOG.info("the flight recorder lacks the run-queue delay of thread {}: {}", threadName, e.getMessage());
        }
    }

    private String describeState() {
        List<String> names = stateNames.computeIfAbsent(
                metrics.getNodeState(),
                state -> List.of(NodeStatus.formatState(state), NodeStatus.formatState(state) + ", snapshot"));
        return names.get(snapshotGauge == null || snapshotGauge.getValue() == 0 ? 0 : 1);
    }

    private void saveEvents(List<HistoryEvent> events) {
        try {
            FlightLog.appendEvents(loop.getDisk(), events);
            isFailing = false;
        } catch (UncheckedIOException e) {
            if (!isFailing) {
                LOG.warn("the flight recorder's samples were not saved: {}", e.getMessage());
            }
            isFailing = true;
        }
    }
}
