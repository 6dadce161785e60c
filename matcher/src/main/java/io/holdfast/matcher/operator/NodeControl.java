package io.holdfast.matcher.operator;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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

    private final int selfIndex;
    private final int matcherCount;
    private final Replica replica;
    private final ReplicatedLog log;
    private final AddressBook addressBook;

    public NodeControl(int selfIndex, int matcherCount, Replica replica, ReplicatedLog log, AddressBook addressBook) {
        this.selfIndex = selfIndex;
        this.matcherCount = matcherCount;
        this.replica = replica;
        this.log = log;
        this.addressBook = addressBook;
    }

    /** OK means that the handover has started, or that this node is the target. */
    CommandOutcome transferLeadership(int targetIndex) {
        if (targetIndex != ReplicatedLog.NO_NODE && !isMatcherIndex(targetIndex)) {
            return CommandOutcome.INVALID;
        }
        if (!replica.isLeader()) {
            return CommandOutcome.NOT_LEADER;
        }
        return targetIndex == selfIndex || log.transferLeadership(targetIndex)
                ? CommandOutcome.OK
                : CommandOutcome.CONFLICT;
    }

    CommandOutcome confirmDisk() {
        LOG.info("an operator states that this data directory was not restored from a backup");
        log.confirmDisk();
        return CommandOutcome.OK;
    }

    CommandOutcome forceRecovery() {
        if (log.getRole() != Role.RECOVERING) {
            return CommandOutcome.CONFLICT;
        }
        LOG.warn("an operator opens the recovery gate");
        log.forceRecovery();
        return CommandOutcome.OK;
    }

    CommandOutcome takeSnapshot() {
        if (!replica.isServing()) {
            return CommandOutcome.CONFLICT;
        }
        log.requestSnapshot();
        return CommandOutcome.OK;
    }

    CommandOutcome setMatcherAddress(int matcherIndex, String ipAddress, int port) {
        if (!isMatcherIndex(matcherIndex) || port < 1 || port > MAX_PORT) {
            return CommandOutcome.INVALID;
        }
        InetAddress address;
        try {
            address = InetAddress.ofLiteral(ipAddress);
        } catch (IllegalArgumentException notLiteral) {
            return CommandOutcome.INVALID;
        }
        LOG.info("the address of matcher-{} is now {}:{}", matcherIndex, ipAddress, port);
        addressBook.setMatcherAddress(matcherIndex, new InetSocketAddress(address, port));
        return CommandOutcome.OK;
    }

    private boolean isMatcherIndex(int index) {
        return index >= 0 && index < matcherCount;
    }
}
