package io.holdfast.systemtests.operations;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.node.local.Launcher;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.TestCluster;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The test is the receiver of sd_notify, as systemd is. The JDK has no Unix datagram sockets. */
@SuppressWarnings("restricted")
class WatchdogTest {
    private static final short AF_UNIX = 1;
    private static final int SOCK_DGRAM = 2;
    private static final int MSG_DONTWAIT = 0x40;
    private static final NodeId GATEWAY = NodeId.ofGateway(0);

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(1, 1, "");

    @Test
    void gatewayReportsItsStartAndThenItsProgress() throws Throwable {
        LocalCluster nodes = cluster.getNodes();
        nodes.stopNode(GATEWAY);
        String socketName = "holdfast-test-" + UUID.randomUUID();
        int socket = bindAbstractSocket(socketName);
        ProcessBuilder builder = Launcher.createProcess(List.of(
                        "gateway",
                        "--config=" + nodes.getClusterFile().path(),
                        "--id=0",
                        "--data-dir=" + nodes.getDataDirectory(GATEWAY)))
                .redirectErrorStream(true)
                .redirectOutput(nodes.getLogFile(GATEWAY).toFile());
        builder.environment().put("NOTIFY_SOCKET", "@" + socketName);
        Process gateway = builder.start();
        try {
            assertThat(List.of(receiveState(socket), receiveState(socket), receiveState(socket)))
                    .containsExactly("READY=1", "WATCHDOG=1", "WATCHDOG=1");
        } finally {
            gateway.destroyForcibly().onExit().join();
            findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT)).invoke(socket);
        }
    }

    private static int bindAbstractSocket(String name) throws Throwable {
        int socket = (int) findFunction("socket", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                .invoke(AF_UNIX, SOCK_DGRAM, 0);
        MemorySegment address = Arena.ofAuto().allocate(128, Short.BYTES);
        address.set(JAVA_SHORT, 0, AF_UNIX);
        address.setString(Short.BYTES + 1, name);
        int result = (int) findFunction("bind", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT))
                .invoke(socket, address, Short.BYTES + 1 + name.length());
        assertThat(result).as("the result of bind").isZero();
        return socket;
    }

    private static String receiveState(int socket) throws Throwable {
        MethodHandle receive =
                findFunction("recv", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
        MemorySegment text = Arena.ofAuto().allocate(128);
        Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
        while ((long) receive.invoke(socket, text, text.byteSize() - 1, MSG_DONTWAIT) < 0
                && Instant.now().isBefore(deadline)) {
            Thread.sleep(20);
        }
        return text.getString(0);
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        return Linker.nativeLinker()
                .downcallHandle(Linker.nativeLinker().defaultLookup().findOrThrow(name), descriptor);
    }
}
