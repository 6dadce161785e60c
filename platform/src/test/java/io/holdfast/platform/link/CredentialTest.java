package io.holdfast.platform.link;

import static io.holdfast.platform.link.LinkFixture.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.platform.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class CredentialTest {
    private final LinkFixture fixture = new LinkFixture(1);
    private final String matcherKey = generateKey();
    private final String gatewayKey = generateKey();
    private final Credential matcher = createCredential("matcher-0", matcherKey);
    private final Credential gateway = createCredential("gateway-1", gatewayKey);
    private Keyring matcherKeyring = new Keyring(null, matcherKey, List.of(matcher, gateway));
    private Keyring gatewayKeyring = new Keyring(null, gatewayKey, List.of(matcher, gateway));

    @Test
    void tellsEachEndTheOthersCredential() {
        startNodes();
        fixture.waitForLink(SECOND_NS);

        assertThat(fixture.matcher.link.getPeerCredential()).isEqualTo(gateway);
        assertThat(fixture.gateway.link.getPeerCredential()).isEqualTo(matcher);
        fixture.verifyExchange(10);
    }

    @Test
    void refusesMatcherThatRunsWithTheKeyOfAGateway() {
        String otherKey = generateKey();
        List<Credential> credentials = List.of(matcher, gateway, createCredential("gateway-0", otherKey));
        matcherKeyring = new Keyring(null, otherKey, credentials);
        gatewayKeyring = new Keyring(null, gatewayKey, credentials);

        assertRefusal("matcher-0 presents the credential of gateway-0");
    }

    @Test
    void refusesKeyOfNodeForOperatorAndKeyOfOperatorForNode() {
        assertThatThrownBy(() -> matcherKeyring.selectKey(NodeId.OPERATOR, gatewayKeyring.getPublicKey()))
                .hasMessageContaining("presents the credential of gateway-1");
        Keyring keyring = new Keyring(
                null, matcherKey, List.of(new Credential("alice", Credential.Role.OPERATOR, gateway.publicKey())));
        assertThatThrownBy(() -> keyring.selectKey(LinkFixture.GATEWAY, gatewayKeyring.getPublicKey()))
                .hasMessageContaining("presents the credential of alice");
    }

    @Test
    void refusesUnlistedKeyAlthoughBothHaveTheSharedSecret() {
        matcherKeyring = new Keyring(new byte[] {1}, matcherKey, List.of(matcher));
        gatewayKeyring = new Keyring(new byte[] {1}, gatewayKey, List.of(matcher, gateway));

        assertRefusal("does not accept this process's credential");
    }

    @Test
    void keepsLinkThroughNewKeyAndReopensItAfterRevocation() {
        startNodes();
        fixture.waitForLink(SECOND_NS);
        Link firstLink = fixture.matcher.link;
        String newKey = generateKey();
        Credential renewed = createCredential("gateway-1", newKey);

        matcherKeyring = new Keyring(null, matcherKey, List.of(matcher, gateway, renewed));
        gatewayKeyring = new Keyring(null, newKey, List.of(matcher, gateway, renewed));
        assertThat(fixture.simulator.runUntil(() -> !firstLink.isOpen(), SECOND_NS))
                .isFalse();

        matcherKeyring = new Keyring(null, matcherKey, List.of(matcher, renewed));
        fixture.waitUntil(
                () -> fixture.matcher.hasOpenLink()
                        && fixture.matcher.link.getPeerCredential().equals(renewed),
                SECOND_NS / 10);
    }

    @Test
    void movesFromSharedSecretToCredentials() {
        Keyring finalKeyring = matcherKeyring;
        matcherKeyring = new Keyring(new byte[] {1}, matcherKey, List.of(matcher, gateway));
        gatewayKeyring = Keyring.ofSharedSecret(new byte[] {1});
        startNodes();
        fixture.waitForLink(SECOND_NS);
        assertThat(fixture.matcher.link.getPeerCredential()).isEqualTo(Credential.SHARED_SECRET);

        gatewayKeyring = new Keyring(new byte[] {1}, gatewayKey, List.of(matcher, gateway));
        matcherKeyring = finalKeyring;

        fixture.waitUntil(
                () -> fixture.matcher.hasOpenLink()
                        && fixture.matcher.link.getPeerCredential().equals(gateway),
                SECOND_NS / 10);
    }

    @Test
    void refusesSharedSecretOnceItIsRemoved() {
        gatewayKeyring = Keyring.ofSharedSecret(new byte[] {1});

        assertRefusal("accepts none");
    }

    private void assertRefusal(String reason) {
        startNodes();
        fixture.waitUntil(
                () -> fixture.gateway
                        .transport
                        .getDialFailure(LinkFixture.MATCHER)
                        .isPresent(),
                SECOND_NS);
        assertThat(fixture.gateway.transport.getDialFailure(LinkFixture.MATCHER).orElseThrow())
                .contains(reason);
        assertThat(fixture.matcher.hasOpenLink() || fixture.gateway.hasOpenLink())
                .isFalse();
    }

    private void startNodes() {
        fixture.matcherCredentials = new ClusterCredentials("venue", () -> matcherKeyring, 0, 1, 1, null);
        fixture.gatewayCredentials = new ClusterCredentials("venue", () -> gatewayKeyring, 0, 1, 1, null);
        fixture.startNodes();
    }

    private String generateKey() {
        return X25519Keys.generatePrivateKey(fixture.simulator.getRandom());
    }

    private static Credential createCredential(String name, String privateKey) {
        return new Credential(name, Credential.Role.NODE, X25519Keys.derivePublicKey(privateKey));
    }
}
