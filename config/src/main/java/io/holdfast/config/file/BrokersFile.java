package io.holdfast.config.file;

import static io.holdfast.config.SessionDefinition.MAX_NAME_LENGTH;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.Secret;
import io.holdfast.platform.NodeId;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The format of brokers.csv. */
public final class BrokersFile {
    public static final String FILE_NAME = "brokers.csv";

    private static final CsvFormat FORMAT = new CsvFormat(
            List.of(
                    "sender_comp_id",
                    "target_comp_id",
                    "firm",
                    "gateway",
                    "host",
                    "port",
                    "backup_host",
                    "backup_port",
                    "username",
                    "password"),
            List.of(),
            TextFiles.Access.OWNER);

    private BrokersFile() {}

    public static List<BrokerEntry> readBrokers(Path file) {
        return FORMAT.readRows(file, BrokersFile::parseBroker);
    }

    /** Like {@link #readBrokers(Path)}, but each row's gateway must be one of {@code gateways}. */
    public static List<BrokerEntry> readBrokers(Path file, List<NodeId> gateways) {
        List<String> names = gateways.stream().map(NodeId::toString).toList();
        return FORMAT.readRows(file, row -> {
            if (!names.contains(row.getText("gateway").toLowerCase(Locale.ROOT))) {
                throw row.createValueError("gateway", "one of " + String.join(", ", names));
            }
            return parseBroker(row);
        });
    }

    public static void writeBrokers(Path file, List<BrokerEntry> brokers) {
        FORMAT.writeRows(file, brokers.stream().map(BrokersFile::toRow).toList());
    }

    /** Replaces or appends the row of {@code broker}. */
    public static void putBroker(Path file, BrokerEntry broker) {
        FORMAT.putRow(file, toRow(broker));
    }

    /** Returns the columns of {@code broker}, its password included. */
    public static Map<String, String> toRow(BrokerEntry broker) {
        return FORMAT.createRow(
                broker.senderCompId(),
                broker.targetCompId(),
                broker.firm(),
                broker.gateway(),
                broker.host(),
                broker.port(),
                broker.backupHost(),
                broker.backupPort(),
                broker.username(),
                broker.password().text());
    }

    private static BrokerEntry parseBroker(Fields row) {
        return new BrokerEntry(
                row.getName("sender_comp_id", MAX_NAME_LENGTH),
                row.getName("target_comp_id", MAX_NAME_LENGTH),
                row.getName("firm", MAX_NAME_LENGTH),
                row.getText("gateway"),
                row.getHost("host"),
                row.getPort("port"),
                row.getHost("backup_host"),
                row.getPort("backup_port"),
                row.getName("username", MAX_NAME_LENGTH),
                new Secret(row.getText("password")));
    }
}
