package io.holdfast.node.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortReservationTest {
    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(2);

    @ParameterizedTest
    @ValueSource(ints = {0, 13, 101, 301, -300})
    void refusesAnOverlapAlthoughNoNodeListens(int offset) {
        assertThat(PortReservation.tryReservePorts(ports.getBasePort() + offset, 1))
                .isEmpty();
    }

    @Test
    void refusesAPortThatHasAListenerButNoReservation() throws IOException {
        try (ServerSocket _ = new ServerSocket(ports.getBasePort() + 201, 1, InetAddress.getLoopbackAddress())) {
            ports.close();

            assertThat(PortReservation.tryReservePorts(ports.getBasePort(), 2)).isEmpty();
        }
    }
}
