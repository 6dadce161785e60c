package io.holdfast.systemtests.faults;

import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.node.local.Signal;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CrashDetectionTest {
    private static final NodeId LEARNER = NodeId.ofLearner(0);

    @AutoClose
    private final TestCluster cluster = TestCluster.startWithLearners(1, 1, "", _ -> {});

    /** The holder is stopped, so the order of the two events does not depend on timing. */
    @Test
    void releasesPortAndDirectoryOfAKilledLearnerBeforeItsMemory() {
        ProcessHandle holder = findHolder();
        Signal.STOP.sendTo(holder);
        try {
            waitUntil("the holder has stopped", () -> readStatus(holder).contains("State:\tT"));
            cluster.getNodes().killNode(LEARNER);
            cluster.startAllNodes();
            assertThat(readStatus(holder)).contains("VmRSS");
        } finally {
            Signal.CONT.sendTo(holder);
        }
        waitUntil("the memory is freed", () -> !readStatus(holder).contains("VmRSS"));

        ProcessHandle nextHolder = findHolder();
        Signal.TERM.sendTo(nextHolder);
        assertThat(cluster.getNodes().getClient().queryNode(LEARNER).state()).isNotNull();
        cluster.getNodes().stopNode(LEARNER);
        waitUntil(
                "the holder has ended with its learner",
                () -> !readStatus(nextHolder).contains("VmRSS"));
    }

    private ProcessHandle findHolder() {
        List<ProcessHandle> children =
                cluster.getNodes().findProcess(LEARNER).orElseThrow().children().toList();
        assertThat(children).hasSize(1);
        assertThat(readStatus(children.getFirst())).contains("memory-holder");
        return children.getFirst();
    }

    private static String readStatus(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/status"));
        } catch (IOException e) {
            return "";
        }
    }
}
