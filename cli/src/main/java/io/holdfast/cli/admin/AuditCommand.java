package io.holdfast.cli.admin;

import io.holdfast.cli.CommandException;
import io.holdfast.cli.operator.OperatorClient;
import io.holdfast.cli.operator.SessionHistory;
import io.holdfast.cli.operator.SessionInfo;
import io.holdfast.config.file.ClusterFile;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast audit}. It streams, so a session's whole history takes constant memory. */
@Command(
        name = "audit",
        description = "Print the retained messages of a session or of one order, as FIX or JSON lines.")
public final class AuditCommand extends AdminCommand {
    @Parameters(paramLabel = "SESSION", description = "The broker's SenderCompID.")
    private String senderCompId = "";

    @Option(names = "--cl-ord-id", paramLabel = "ID", description = "Only the order that ever had this ClOrdID(11).")
    private @Nullable String clOrdId;

    @Option(names = "--order-id", paramLabel = "ID", description = "Only the order with this OrderID(37).")
    private @Nullable Long orderId;

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        SessionInfo session = client.findSession(senderCompId);
        SessionHistory history = client.openHistory(session.sessionId());
        Predicate<AuditRecord> filter = createFilter(history, session);
        AtomicBoolean isFound = new AtomicBoolean();
        history.readMessages(message -> {
            AuditRecord record = new AuditRecord(session.definition(), message);
            if (filter.test(record)) {
                isFound.set(true);
                output.printResult(record.formatFix(), record.toRow());
            }
        });
        if (!isFound.get() && (clOrdId != null || orderId != null)) {
            throw new CommandException(CommandException.REFUSED, senderCompId + " has no stored report of that order");
        }
    }

    /** A replace changes the ClOrdID, so a first pass finds the OrderID that ties the whole chain together. */
    private Predicate<AuditRecord> createFilter(SessionHistory history, SessionInfo session) {
        Predicate<AuditRecord> hasOrderId = record -> orderId == null || record.getOrderId() == orderId;
        String chainClOrdId = clOrdId;
        if (chainClOrdId == null) {
            return hasOrderId;
        }
        Set<Long> orderIds = new HashSet<>();
        history.readMessages(message -> {
            AuditRecord record = new AuditRecord(session.definition(), message);
            if (record.hasClOrdId(chainClOrdId) && record.getOrderId() != 0) {
                orderIds.add(record.getOrderId());
            }
        });
        return hasOrderId.and(record -> orderIds.contains(record.getOrderId()) || record.hasClOrdId(chainClOrdId));
    }
}
