package io.holdfast.testbed.bench;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.Secret;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.ClusterGenerator;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.protocol.Messages;
import io.holdfast.testbed.TemporaryCluster;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** A session beside those of the load. Its CompID is also the name of its user and a symbol of its own. */
record ExtraBroker(SessionDefinition session, Secret password) {
    /** A gateway learns of a new session shortly after its commit. */
    private static final Duration DIRECTORY_DELAY = Duration.ofMillis(500);

    /** Defines the symbol, and the session that {@code policy} makes of one with cancel-on-disconnect. */
    static ExtraBroker defineBroker(TemporaryCluster cluster, UnaryOperator<SessionDefinition> policy) {
        return defineBrokers(cluster, List.of(policy), /* isSymbolHalted= */ false)
                .getFirst();
    }

    static List<ExtraBroker> defineBrokers(
            TemporaryCluster cluster, List<UnaryOperator<SessionDefinition>> policies, boolean isSymbolHalted) {
        List<ExtraBroker> brokers = policies.stream()
                .map(policy -> commitBroker(cluster, policy, isSymbolHalted))
                .toList();
        Polling.sleepFor(DIRECTORY_DELAY);
        return brokers;
    }

    private static ExtraBroker commitBroker(
            TemporaryCluster cluster, UnaryOperator<SessionDefinition> policy, boolean isSymbolHalted) {
        String name = "PROBE" + UUID.randomUUID().toString().substring(0, 8);
        Secret password = PasswordHash.generatePassword();
        SessionDefinition session = policy.apply(SessionsFile.parseRow(Map.of(
                "sender_comp_id",
                name,
                "target_comp_id",
                ClusterGenerator.VENUE_COMP_ID,
                "firm",
                name,
                "username",
                name,
                "password_hash",
                PasswordHash.hashPassword(password.text(), new SecureRandom()).toText(),
                "cancel_on_disconnect",
                "true")));
        InstrumentDefinition instrument =
                new InstrumentDefinition(name, Messages.PRICE_SCALE, 1).withHalted(isSymbolHalted);
        OperatorClient client = cluster.getNodes().getClient();
        client.commitCommand(Requests.encodeDefinition(instrument::encodeCommand), "the symbol " + name);
        commitSession(client, session);
        return new ExtraBroker(session, password);
    }

    String getName() {
        return session.senderCompId();
    }

    void disableSession(OperatorClient client) {
        commitSession(client, session.withAccess(false, session.passwordHash()));
    }

    private static void commitSession(OperatorClient client, SessionDefinition session) {
        client.commitCommand(
                Requests.encodeDefinition(session::encodeCommand), "the session " + session.senderCompId());
    }
}
