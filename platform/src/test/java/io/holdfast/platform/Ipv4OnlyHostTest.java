package io.holdfast.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.ScriptedPeer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The JDK reads {@code java.net.preferIPv4Stack} once, so the event loop runs in a JVM of its own. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class Ipv4OnlyHostTest {
    public static void main(String[] arguments) throws IOException {
        InetSocketAddress address = new InetSocketAddress(
                InetAddress.ofLiteral("::1"), EventLoopTest.findFreeAddress().getPort());
        ScriptedPeer client = new ScriptedPeer();
        try (EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING)) {
            client.attachConnection(loop.getNetwork().connect(address, client));
            loop.run(_ -> {
                if (client.hasReachedEnd()) {
                    loop.stop();
                }
                return 0;
            });
        }
    }

    @Test
    void reportsConnectionToIpv6AddressAsEndOfStream() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.net.preferIPv4Stack=true",
                        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "--class-path=" + System.getProperty("java.class.path"),
                        Ipv4OnlyHostTest.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }
}
