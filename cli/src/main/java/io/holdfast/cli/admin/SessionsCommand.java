package io.holdfast.cli.admin;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.Secret;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.ClusterGenerator;
import io.holdfast.config.file.RestrictionsFile;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.DefinitionChanges;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.RefusedLogon;
import io.holdfast.control.operator.Requests;
import io.holdfast.control.operator.RowChange;
import io.holdfast.control.operator.RowEditor;
import io.holdfast.control.operator.RowEditor.Edit;
import io.holdfast.control.operator.SessionInfo;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.NodeId;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code holdfast sessions}. Each change is committed first, and then written to the CSV files that are here, so that a
 * later {@code apply-config} does not undo it.
 */
@Command(
        name = "sessions",
        description = "List, add, disable, re-key or move FIX sessions, without a restart.",
        subcommands = {
            SessionsCommand.ListSessions.class,
            SessionsCommand.ListRefusals.class,
            SessionsCommand.Add.class,
            SessionsCommand.Disable.class,
            SessionsCommand.Enable.class,
            SessionsCommand.Rekey.class,
            SessionsCommand.SetSequence.class,
            MoveCommands.MoveSession.class,
            MoveCommands.Rebalance.class,
            MoveCommands.AssignBackups.class
        })
public final class SessionsCommand {
    private SessionsCommand() {}

    @Command(
            name = "list",
            description = "Print each session's sequence numbers, gateway, backlog and last refused Logon.")
    static final class ListSessions extends AdminCommand {
        @Option(names = "--firm", paramLabel = "FIRM", description = "Only the sessions of this firm.")
        private @Nullable String firm;

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            List<SessionInfo> sessions = client.listSessions();
            Map<String, RefusedLogon> lastRefusals = new HashMap<>();
            listRefusals(client).forEach(refusal -> lastRefusals.put(refusal.senderCompId(), refusal));
            output.printRows(sessions.stream()
                    .filter(session ->
                            firm == null || session.definition().firm().equals(firm))
                    .map(session -> addRefusal(
                            createRow(session),
                            lastRefusals.get(session.definition().senderCompId())))
                    .toList());
        }

        private static Row addRefusal(Row row, @Nullable RefusedLogon refusal) {
            return row.addValue("last_refusal_time", refusal == null ? null : formatRefusalTime(refusal))
                    .addValue("last_refusal", refusal == null ? null : refusal.cause());
        }

        private static Row createRow(SessionInfo session) {
            SessionDefinition definition = session.definition();
            return new Row()
                    .addValue("sender_comp_id", definition.senderCompId())
                    .addValue("firm", definition.firm())
                    .addValue("begin_string", SessionsFile.getBeginString(definition.fixVersion()))
                    .addValue("enabled", definition.enabled())
                    .addValue("drop_copy", definition.dropCopy())
                    .addValue("venue_wide", definition.venueWide())
                    .addValue("logged_on", session.isServed())
                    .addValue(
                            "gateway",
                            session.owner() == null ? null : session.owner().toString())
                    .addValue("next_inbound", session.nextInboundSeqNum())
                    .addValue("next_outbound", session.nextOutboundSeqNum())
                    .addValue("backlog", session.backlogCount());
        }
    }

    @Command(
            name = "refusals",
            description = "Print each gateway's last refused Logon of each SenderCompID, also of unknown ones.")
    static final class ListRefusals extends AdminCommand {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            output.printRows(listRefusals(client).stream()
                    .map(refusal -> new Row()
                            .addValue("time", formatRefusalTime(refusal))
                            .addValue("sender_comp_id", refusal.senderCompId())
                            .addValue("gateway", refusal.gateway().toString())
                            .addValue("remote_host", refusal.remoteHost())
                            .addValue("count", refusal.count())
                            .addValue("cause", refusal.cause()))
                    .toList());
        }
    }

    private static List<RefusedLogon> listRefusals(OperatorClient client) {
        List<NodeId> gateways = new ArrayList<>();
        for (NodeStatus gateway : client.queryGateways().nodes()) {
            if (gateway.state() == null) {
                System.err.println(gateway.node() + " is unreachable, so its refused Logons are missing");
            } else {
                gateways.add(gateway.node());
            }
        }
        return RefusedLogon.listRefusals(client, gateways);
    }

    private static String formatRefusalTime(RefusedLogon refusal) {
        return Instant.EPOCH
                .plusNanos(refusal.timeNs())
                .truncatedTo(ChronoUnit.MILLIS)
                .toString();
    }

    /** A command that changes one session. */
    abstract static class Change extends AdminCommand {
        @Parameters(paramLabel = "SESSION", description = "The broker's SenderCompID.")
        String senderCompId = "";

        @Override
        boolean needsConfigLock() {
            return true;
        }

        void commitEdit(ClusterFile file, OperatorClient client, Function<NodeId, Edit> planEdit) {
            RowEditor.commitEdit(file, client, "the change of " + senderCompId, planEdit);
        }

        /** The result is printed before any file is written, so that a failed write cannot lose a new password. */
        Edit defineSession(
                ClusterFile file,
                OperatorClient client,
                SessionDefinition session,
                String text,
                Row result,
                Consumer<Path> sessionsUpdate,
                Consumer<Path> brokersUpdate) {
            return new Edit(Requests.encodeDefinition(session::encodeCommand), () -> {
                output.printResult(text, result.addValue("sender_comp_id", session.senderCompId()));
                if (FileStatus.isPresent(file.getBrokersPath())) {
                    brokersUpdate.accept(file.getBrokersPath());
                }
                if (FileStatus.isPresent(file.sessionsPath())) {
                    sessionsUpdate.accept(file.sessionsPath());
                }
            });
        }

        void setEnabled(ClusterFile file, OperatorClient client, boolean isEnabled) {
            commitEdit(file, client, leader -> {
                SessionDefinition session =
                        client.findSession(leader, senderCompId).definition();
                SessionDefinition changed = session.withAccess(isEnabled, session.passwordHash());
                return defineSession(
                        file,
                        client,
                        changed,
                        (isEnabled ? "Enabled " : "Disabled ") + senderCompId + "."
                                + (session.dropCopy() && !isEnabled
                                        ? " It is a drop copy: its reports are kept for it until drop_copy is false."
                                        : ""),
                        new Row().addValue("enabled", isEnabled),
                        path -> SessionsFile.putColumn(path, changed, "enabled"),
                        _ -> {});
            });
            RestrictionsFile.ofSibling(file.path())
                    .setRestricted(List.of(RowChange.Kind.SESSION.formatSubject(senderCompId)), !isEnabled);
        }
    }

    @Command(name = "add", description = "Add a session, and print its generated password.")
    static final class Add extends Change {
        @Option(names = "--firm", required = true, paramLabel = "FIRM", description = "The firm that owns it.")
        private String firm = "";

        @Option(names = "--gateway", paramLabel = "GATEWAY", description = "Its primary; by default the next in turn.")
        private @Nullable String gatewayName;

        @Option(names = "--set", paramLabel = "COLUMN=VALUE", description = "Another column of sessions.csv.")
        private Map<String, String> columns = Map.of();

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            Secret password = PasswordHash.generatePassword();
            SessionDefinition session = createSession(password);
            senderCompId = session.senderCompId();
            commitEdit(
                    file, client, leader -> planAddition(file, client, client.listSessions(leader), session, password));
        }

        private Edit planAddition(
                ClusterFile file,
                OperatorClient client,
                List<SessionInfo> sessions,
                SessionDefinition session,
                Secret password) {
            if (sessions.stream()
                    .anyMatch(other -> other.definition().senderCompId().equals(senderCompId))) {
                throw new CommandException(CommandException.REFUSED, "the session " + senderCompId + " already exists");
            }
            DefinitionChanges.checkNewSession(client, session);
            List<GatewayConfig> gateways = file.config().gateways();
            List<NodeId> members = file.config().listNodes(NodeId.Kind.GATEWAY);
            int gatewayIndex = gatewayName == null
                    ? members.get(sessions.size() % members.size()).index()
                    : NodeNames.parseNode(file.config(), NodeId.Kind.GATEWAY, gatewayName)
                            .index();
            BrokerEntry broker = ClusterGenerator.createBroker(session, password, gateways, gatewayIndex);
            Row result = new Row();
            BrokersFile.toRow(broker).forEach(result::addValue);
            String text = "Added " + senderCompId + " at " + broker.host() + ":" + broker.port() + ", with username "
                    + broker.username() + " and password " + password.text();
            return defineSession(
                    file,
                    client,
                    session,
                    text,
                    result,
                    path -> SessionsFile.putSession(path, session),
                    path -> BrokersFile.putBroker(path, broker));
        }

        private SessionDefinition createSession(Secret password) {
            Map<String, String> row = new LinkedHashMap<>(columns);
            row.putIfAbsent("target_comp_id", ClusterGenerator.VENUE_COMP_ID);
            row.putIfAbsent("username", senderCompId);
            row.put("sender_comp_id", senderCompId);
            row.put("firm", firm);
            row.put(
                    "password_hash",
                    PasswordHash.hashPassword(password.text(), new SecureRandom())
                            .toText());
            return SessionsFile.parseRow(row);
        }
    }

    @Command(name = "disable", description = "Refuse the session's Logons and orders.")
    static final class Disable extends Change {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            setEnabled(file, client, false);
        }
    }

    @Command(name = "enable", description = "Undo disable.")
    static final class Enable extends Change {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            setEnabled(file, client, true);
        }
    }

    @Command(name = "rekey", description = "Replace the password, from the next Logon on, and print the new one.")
    static final class Rekey extends Change {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            Secret password = PasswordHash.generatePassword();
            commitEdit(file, client, leader -> {
                SessionDefinition session =
                        client.findSession(leader, senderCompId).definition();
                SessionDefinition changed = session.withAccess(
                        session.enabled(), PasswordHash.hashPassword(password.text(), new SecureRandom()));
                return defineSession(
                        file,
                        client,
                        changed,
                        "The new password of " + senderCompId + " is " + password.text(),
                        new Row().addValue("password", password.text()),
                        path -> SessionsFile.putColumn(path, changed, "password_hash"),
                        path -> BrokersFile.readBrokers(path).stream()
                                .filter(broker -> broker.senderCompId().equals(senderCompId))
                                .forEach(broker -> BrokersFile.putBroker(path, broker.withPassword(password))));
            });
        }
    }

    @Command(name = "set-sequence", description = "Set the next MsgSeqNum of a session that is not logged on.")
    static final class SetSequence extends Change {
        @Option(names = "--inbound", paramLabel = "N", description = "The next number expected from the broker.")
        private @Nullable Integer nextInbound;

        @Option(names = "--outbound", paramLabel = "N", description = "The next number sent to the broker.")
        private @Nullable Integer nextOutbound;

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            int inbound = checkNumber("--inbound", nextInbound);
            int outbound = checkNumber("--outbound", nextOutbound);
            if (inbound == 0 && outbound == 0) {
                throw new IllegalArgumentException("give --inbound, --outbound or both");
            }
            SessionInfo session = client.findSession(senderCompId);
            client.commitCommand(
                    Requests.encodeSetSequenceNumbers(session.sessionId(), inbound, outbound),
                    "the change of " + senderCompId + describeRestriction(session));
            SessionInfo result = client.findSession(senderCompId);
            output.printResult(
                    senderCompId + " expects " + result.nextInboundSeqNum() + " and sends "
                            + result.nextOutboundSeqNum() + " next.",
                    ListSessions.createRow(result));
        }

        private String describeRestriction(SessionInfo session) {
            if (session.isServed()) {
                return ", which is logged on,";
            }
            return session.definition().resetAtEndOfDay() && (nextInbound == null || nextOutbound == null)
                    ? ", which needs both --inbound and --outbound while its scheduled reset is due,"
                    : "";
        }

        /** Returns 0, which leaves the number as it is, for an absent option. */
        private static int checkNumber(String option, @Nullable Integer number) {
            if (number != null && number < 1) {
                throw new IllegalArgumentException(option + " is " + number + "; expected at least 1");
            }
            return number == null ? 0 : number;
        }
    }
}
