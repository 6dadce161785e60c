package io.holdfast.cli.admin;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.GatewayBackups;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import java.util.ArrayList;
import java.util.List;

/** The retirement of gateways in the log, credentials.csv and brokers.csv. The constructor makes every check and changes nothing. */
final class GatewayRetirement {
    private final ClusterFile file;
    private final List<NodeId> retiredGateways;
    private final List<GatewayConfig> newGateways;
    private final List<Credential> credentials;
    private final List<BrokerEntry> brokers;

    GatewayRetirement(ClusterFile file, List<NodeId> retiredGateways) {
        this.file = file;
        this.retiredGateways = retiredGateways;
        credentials = file.keyFiles().readCredentials();
        brokers = FileStatus.isPresent(file.getBrokersPath()) ? file.readBrokers() : List.of();
        if (file.config().getGatewaySet().countMembers() == retiredGateways.size()) {
            throw new CommandException(
                    CommandException.REFUSED, retiredGateways.getLast() + " is the last gateway; add another first");
        }
        newGateways = new ArrayList<>(file.config().gateways());
        retiredGateways.forEach(gateway -> newGateways.set(
                gateway.index(), newGateways.get(gateway.index()).toRetired()));
    }

    void commitRetirement(OperatorClient client) {
        retiredGateways.forEach(
                gateway -> MembershipCommands.commitMembership(client, gateway, newGateways.get(gateway.index())));
        if (revokesKeys()) {
            List<String> names = retiredGateways.stream().map(NodeId::toString).toList();
            file.keyFiles()
                    .writeCredentials(credentials.stream()
                            .filter(credential -> !names.contains(credential.name()))
                            .toList());
        }
        if (!listChangedSessions().isEmpty()) {
            BrokersFile.writeBrokers(
                    file.getBrokersPath(),
                    brokers.stream()
                            .map(broker -> hasRetiredAddress(broker) ? reassignBroker(broker) : broker)
                            .toList());
        }
    }

    List<String> listChangedSessions() {
        return brokers.stream()
                .filter(this::hasRetiredAddress)
                .map(BrokerEntry::senderCompId)
                .toList();
    }

    String describeNextSteps() {
        List<String> names = listChangedSessions();
        return "Copy " + file.path()
                + (revokesKeys() ? " and " + file.keyFiles().credentialsPath() : "") + " to every host."
                + (names.isEmpty()
                        ? ""
                        : " Send these brokers their new rows of " + file.getBrokersPath() + ": "
                                + String.join(", ", names));
    }

    private boolean revokesKeys() {
        return !credentials.isEmpty() && !retiredGateways.isEmpty();
    }

    private boolean hasRetiredAddress(BrokerEntry broker) {
        return retiredGateways.stream()
                .anyMatch(gateway -> broker.gateway().equalsIgnoreCase(gateway.toString())
                        || newGateways.get(gateway.index()).hasFixAddress(broker.backupHost(), broker.backupPort()));
    }

    /** A session of a retired gateway gets its backup as its primary. */
    private BrokerEntry reassignBroker(BrokerEntry broker) {
        int primary = broker.findPrimaryIndex(newGateways).orElseThrow();
        return broker.withPrimary(
                newGateways,
                newGateways.get(primary).isRetired()
                        ? broker.findBackupIndex(newGateways)
                                .orElseGet(() -> new GatewayBackups(newGateways).findBackup(primary))
                        : primary);
    }
}
