package io.holdfast.simulation;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.CommitDelayDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.List;
import org.agrona.DirectBuffer;

/** Checks that the archive explains each slow acknowledgement. A commit follows its log entry, whose time is the report's. */
final class CommitDelayChecker {
    /** Above the least delay that a gateway records. */
    private static final long MIN_DELAY_NS = 25 * Durations.MILLISECOND_NS;

    private final List<DirectBuffer> messages;
    private final List<CommitDelayDecoder> delays;

    CommitDelayChecker(List<DirectBuffer> messages) {
        this.messages = messages;
        delays = messages.stream()
                .filter(message -> Messages.getTemplateId(message, 0) == CommitDelayDecoder.TEMPLATE_ID)
                .map(message -> new CommitDelayDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder()))
                .toList();
    }

    /** A gateway that stops loses its last interval, and wrong clocks make the times incomparable. */
    void checkAcknowledgements(Simulation simulation) {
        DeclaredFaults faults = simulation.declaredFaults;
        if (faults.hasGatewayFault || faults.maxClockErrorNs > 0) {
            return;
        }
        messages.stream()
                .filter(message -> Messages.getTemplateId(message, 0) == ReportDecoder.TEMPLATE_ID)
                .map(message -> new ReportDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder()))
                .filter(report -> report.execType() == '0'
                        && report.transactTimeNs() - Receipt.getTimeNs(Receipt.readReceipt(report)) >= MIN_DELAY_NS)
                .forEach(report -> {
                    simulation.report.addCount("slow commits checked", 1);
                    if (delays.stream().noneMatch(delay -> coversReport(delay, report))) {
                        simulation.report.addFailure("no CommitDelay covers " + report);
                    }
                });
    }

    private static boolean coversReport(CommitDelayDecoder delay, ReportDecoder report) {
        long receivedNs = Receipt.getTimeNs(Receipt.readReceipt(report));
        return delay.gatewayIndex() == Receipt.getGatewayIndex(Receipt.readReceipt(report))
                && delay.firstReceivedTimeNs() <= receivedNs
                && receivedNs <= delay.lastReceivedTimeNs()
                && report.transactTimeNs() <= Math.min(receivedNs + delay.maxDelayNs(), delay.lastCommitTimeNs());
    }
}
