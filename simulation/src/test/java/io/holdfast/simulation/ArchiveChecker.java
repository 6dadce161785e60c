package io.holdfast.simulation;

import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockFinder;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.agrona.DirectBuffer;

/** Closes the last day of a run, and compares every replica's archive with what the brokers received. */
final class ArchiveChecker {
    private final Simulation simulation;
    private final SimulatedCluster cluster;

    ArchiveChecker(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
    }

    void checkArchive() {
        long dayCount = closeLastDay();
        cluster.waitUntil("every matcher has an intact archive of " + dayCount + " days", () -> {
            simulation.simulator.runFor(100 * Durations.MILLISECOND_NS);
            return cluster.matchers.stream()
                    .allMatch(matcher -> matcher.getGauge("closed_days") >= dayCount
                            && matcher.getGauge("unarchived_days") == 0
                            && readIntactDays(matcher).size() == matcher.getGauge("closed_days"));
        });
        List<List<DirectBuffer>> expected = readIntactDays(cluster.matchers.getFirst());
        if (!cluster.matchers.stream()
                .allMatch(matcher -> readIntactDays(matcher).equals(expected))) {
            simulation.report.addFailure("the matchers' archives differ");
        }
        simulation.learners.ifPresent(learners -> cluster.waitUntil("every learner has the matchers' archive", () -> {
            simulation.simulator.runFor(100 * Durations.MILLISECOND_NS);
            // The schedule may close a further day meanwhile.
            return learners.members.stream()
                    .map(ArchiveChecker::readIntactDays)
                    .allMatch(days -> days.size() >= expected.size()
                            && days.subList(0, expected.size()).equals(expected));
        }));
        simulation.report.addCount("archived days", expected.size());
        List<DirectBuffer> messages = expected.stream().flatMap(List::stream).toList();
        compareWithBrokers(messages);
        new UnsentRangeChecker(messages).checkBrokers(simulation);
        new CommitDelayChecker(messages).checkAcknowledgements(simulation);
    }

    private long closeLastDay() {
        long dayCount = countClosedDays();
        cluster.waitUntil("the last day is closed", () -> {
            cluster.findLeader().ifPresent(leader -> SimulatedOperator.closeDay(simulation.simulator, leader));
            simulation.simulator.runFor(Durations.SECOND_NS);
            return countClosedDays() > dayCount;
        });
        return countClosedDays();
    }

    private long countClosedDays() {
        return cluster.matchers.stream()
                .mapToLong(matcher -> matcher.getGauge("closed_days"))
                .max()
                .orElseThrow();
    }

    private void compareWithBrokers(List<DirectBuffer> messages) {
        Map<Long, ReportDecoder> reportsByExecId = new HashMap<>();
        for (DirectBuffer message : messages) {
            if (Messages.getTemplateId(message, 0) == ReportDecoder.TEMPLATE_ID) {
                ReportDecoder report = new ReportDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
                if (reportsByExecId.put(report.execId(), report) != null) {
                    simulation.report.addFailure("archived twice: " + report);
                }
            }
        }
        Event event = new Event();
        for (SessionHistory history : simulation.getRecording().sessions()) {
            for (int index = 0; index < history.getEventCount(); index++) {
                if (history.getEvent(index, event).getType() == EventType.EXECUTION_REPORT
                        && !event.isPendingNotice()) {
                    ReportDecoder report = reportsByExecId.get(event.getExecId());
                    if (report == null
                            || report.execType() != event.getExecType()
                            || report.cumulativeQuantity() != event.getCumulativeQuantity()) {
                        simulation.report.addFailure("the archive has " + report + " for "
                                + history.getProfile().name() + " " + event);
                    }
                }
            }
        }
    }

    /** Returns the messages of each undamaged file. */
    private static List<List<DirectBuffer>> readIntactDays(ClusterMember replica) {
        Disk disk = replica.node.getDisk();
        return disk.listFiles(ArchiveFile.DIRECTORY).stream()
                .flatMap(name -> ArchiveFile.parseName(name).stream())
                .flatMap(file -> readDay(disk, file).stream())
                .toList();
    }

    private static Optional<List<DirectBuffer>> readDay(Disk disk, ArchiveFile file) {
        List<DirectBuffer> messages = new ArrayList<>();
        ItemDecoder decoder = new ItemDecoder((message, isOfDay) -> {
            if (isOfDay) {
                messages.add(message);
            }
        });

        try (DiskFile opened = disk.openExistingDirectFile(file.getPath())) {
            return new BlockFinder().readAllBlocks(opened, file.day(), decoder::decodeBlock)
                    ? Optional.of(messages)
                    : Optional.empty();
        }
    }
}
