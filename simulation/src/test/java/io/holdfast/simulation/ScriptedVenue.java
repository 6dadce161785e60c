package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.Simulator;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Three matchers, a gateway and one scripted broker, whose orders rest and can be found in the files by their ClOrdID. */
final class ScriptedVenue {
    final Simulator simulator;
    final SimulatedCluster cluster;

    private final ScriptedBroker broker;
    private final List<String> acknowledgements = new ArrayList<>();

    /** With {@code truncatesLog}, files are so small that snapshots replace the log of all but the last orders. */
    ScriptedVenue(boolean truncatesLog, int clusterVersion) {
        ClusterPlan plan =
                Scenarios.createPlan(ClusterPlan.createConfig(3, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                        .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
        if (truncatesLog) {
            plan = new ClusterPlan(
                    plan.config(), plan.machines(), MatcherOptions.createForSimulation(), plan.maxInFlightCount());
        }
        simulator = new Simulator(1, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        broker = new ScriptedBroker(simulator, plan.createBroker(0));
        cluster.members.forEach(member -> member.setMaxClusterVersion(clusterVersion));
        cluster.repairAll();
        cluster.waitUntilLive();
        broker.logOn(true);
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
    }

    static String formatClOrdId(int orderIndex) {
        return "ORDER-%04d".formatted(orderIndex);
    }

    /** Returns the content of each file by its path, with one character per byte. An unreadable block reads as zeros. */
    static Map<String, String> readFiles(ClusterMember member) {
        SimulatedDisk disk = member.node.getDisk();
        Map<String, String> contents = new TreeMap<>();
        for (String path : disk.listAllFiles()) {
            byte[] bytes = new byte[Math.toIntExact(disk.getFileSize(path))];
            for (int position = 0; position < bytes.length; position += DiskFile.BLOCK_SIZE) {
                try (DiskFile file = disk.openFile(path)) {
                    file.read(
                            ByteBuffer.wrap(bytes, position, Math.min(DiskFile.BLOCK_SIZE, bytes.length - position)),
                            position);
                } catch (UncheckedIOException badBlock) {
                    // The block stays zero.
                }
            }
            contents.put(path, new String(bytes, StandardCharsets.ISO_8859_1));
        }
        return contents;
    }

    /** The orders are far enough apart that each has a log entry of its own. */
    void enterOrders(int orderCount) {
        int endIndex = acknowledgements.size() + orderCount;
        for (int index = acknowledgements.size(); index < endIndex; index++) {
            broker.sendMessage("D", "11=" + formatClOrdId(index) + "|55=SYM0|54=1|38=10|40=2|44=5");
            simulator.runFor(5 * MILLISECOND_NS);
        }
        cluster.waitUntil(
                "the acknowledgements", () -> broker.listMessages("150=0").size() == endIndex);
        acknowledgements.clear();
        acknowledgements.addAll(listBodies("150=0"));
    }

    /** Checks that a resend repeats every acknowledgement, and that every order is still open. */
    void assertNothingLost() {
        broker.sendMessage("2", "7=1|16=0");
        cluster.waitUntil("the resend", () -> listBodies("43=Y").size() == acknowledgements.size());
        assertThat(listBodies("43=Y")).isEqualTo(acknowledgements);
        for (int index = 0; index < acknowledgements.size(); index++) {
            broker.sendMessage("H", "11=" + formatClOrdId(index) + "|55=SYM0|54=1");
        }
        cluster.waitUntil(
                "the status answers", () -> broker.listMessages("150=I").size() == acknowledgements.size());
        assertThat(broker.listMessages("150=I")).allMatch(status -> status.contains("|39=0|"));
    }

    void restartMatchers() {
        cluster.matchers.forEach(matcher -> matcher.node.powerOff());
        cluster.matchers.forEach(matcher -> matcher.node.start());
    }

    /** Returns the ExecutionReports with {@code field}, from OrderID to the checksum. */
    private List<String> listBodies(String field) {
        return broker.listMessages(field).stream()
                .filter(message -> message.contains("|35=8|") && message.contains("|10="))
                .map(message -> message.substring(message.indexOf("|37="), message.indexOf("|10=")))
                .toList();
    }
}
