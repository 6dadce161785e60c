package io.holdfast.matcher.operator;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.matcher.channel.LogProxy;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.SetMatcherAddressDecoder;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator actions that concern this node alone and do not pass through the log. */
public final class NodeControl {
    private static final Logger LOG = LoggerFactory.getLogger(NodeControl.class);
    private static final int MAX_PORT = 65_535;

    /** Changes the address at which a matcher is dialed. */
    public interface AddressBook {
        void setMatcherAddress(int matcherIndex, InetSocketAddress address);
    }

    private final int matcherCount;
    private final Replica replica;
    private final LogProxy log;
    private final AddressBook addressBook;
    private boolean isBusy;

    public NodeControl(int matcherCount, Replica replica, LogProxy log, AddressBook addressBook) {
        this.matcherCount = matcherCount;
        this.replica = replica;
        this.log = log;
        this.addressBook = addressBook;
    }

    /** Tells whether an answer of the consensus loop is pending. No request is read meanwhile, so replies keep their order. */
    boolean isBusy() {
        return isBusy;
    }

    /** OK means that the handover has started, or that this node is the target. */
    void transferLeadership(int targetIndex, Consumer<CommandOutcome> onOutcome) {
        if (targetIndex != ReplicatedLog.NO_NODE && !isMatcherIndex(targetIndex)) {
            onOutcome.accept(CommandOutcome.INVALID);
        } else if (!replica.isLeader()) {
            onOutcome.accept(CommandOutcome.NOT_LEADER);
        } else {
            isBusy = true;
            log.executeQuery(replicatedLog -> replicatedLog.transferLeadership(targetIndex), hasStarted -> {
                isBusy = false;
                onOutcome.accept(hasStarted ? CommandOutcome.OK : CommandOutcome.CONFLICT);
            });
        }
    }

    CommandOutcome confirmDisk() {
        LOG.info("an operator states that this data directory was not restored from a backup");
        log.executeCommand(ReplicatedLog::confirmDisk);
        return CommandOutcome.OK;
    }

    /** An argument is negative if the command is of a release that lacks it. */
    CommandOutcome forceRecovery(int reachedMatcherSet, long operatorTimeNs, long minTerm) {
        if (replica.getRole() != Role.RECOVERING && !(replica.isLeader() && reachedMatcherSet > 0)) {
            return CommandOutcome.CONFLICT;
        }
        LOG.warn("an operator forces a recovery");
        long lastGatewayEntryTimeNs = replica.getLastGatewayEntryTimeNs();
        log.executeCommand(replicatedLog -> {
            log.getEngineProxy().setMinRecoveryTimeNs(operatorTimeNs);
            replicatedLog.raiseRecoveryTerm(minTerm);
            replicatedLog.forceRecovery(Math.max(0, reachedMatcherSet), operatorTimeNs);
            replicatedLog.recordDataLoss(lastGatewayEntryTimeNs);
        });
        return CommandOutcome.OK;
    }

    CommandOutcome takeSnapshot() {
        if (!replica.isServing()) {
            return CommandOutcome.CONFLICT;
        }
        log.executeCommand(ReplicatedLog::requestSnapshot);
        return CommandOutcome.OK;
    }

    CommandOutcome setMatcherAddress(SetMatcherAddressDecoder request) {
        return setMatcherAddress(request, matcherCount, addressBook);
    }

    static CommandOutcome setMatcherAddress(
            SetMatcherAddressDecoder request, int matcherCount, AddressBook addressBook) {
        int matcherIndex = request.matcherIndex();
        int port = request.port();
        String host = request.ipAddress();
        if (matcherIndex < 0
                || matcherIndex >= matcherCount
                || !ClusterFile.isHost(host)
                || port < 1
                || port > MAX_PORT) {
            return CommandOutcome.INVALID;
        }
        LOG.info("the address of matcher-{} is now {}:{}", matcherIndex, host, port);
        addressBook.setMatcherAddress(matcherIndex, InetSocketAddress.createUnresolved(host, port));
        return CommandOutcome.OK;
    }

    private boolean isMatcherIndex(int index) {
        return index >= 0 && index < matcherCount;
    }
}
