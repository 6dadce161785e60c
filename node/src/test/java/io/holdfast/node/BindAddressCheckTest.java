package io.holdfast.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.control.CommandException;
import io.holdfast.platform.NodeId;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BindAddressCheckTest {
    private static final Map<String, String> HOSTS =
            Map.of("own", "127.0.1.1", "remote", "192.0.2.1", "localhost", "127.0.0.1");

    @Test
    void rejectsHostNameThatResolvesToLoopbackIfAPeerIsRemote() {
        assertThatThrownBy(() -> checkBindHost("own", "remote"))
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll("own resolves to the loopback address 127.0.1.1", "remote", "bind_host");
    }

    @ParameterizedTest
    @CsvSource({"own, own", "own, unknown", "remote, own", "0.0.0.0, remote", "127.0.0.1, remote", "localhost, remote"})
    void acceptsSingleHostAndExplicitAddress(String bindHost, String peerHost) {
        assertThatCode(() -> checkBindHost(bindHost, peerHost)).doesNotThrowAnyException();
    }

    private static void checkBindHost(String bindHost, String peerHost) {
        BindAddressCheck.checkBindHost(
                NodeId.ofMatcher(0),
                bindHost,
                List.of(peerHost),
                host -> host.equals("unknown")
                        ? InetSocketAddress.createUnresolved(host, 0)
                        : new InetSocketAddress(HOSTS.getOrDefault(host, host), 0));
    }
}
