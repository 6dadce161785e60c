package io.holdfast.benchmarks.aeron;

import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.holdfast.benchmarks.harness.ClusterLayout;
import io.holdfast.benchmarks.harness.ReplicaLaunch;
import java.io.File;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;

/** One cluster member: media driver, archive, consensus module and echo service. It runs until it is killed. */
public final class AeronReplica {
    private static final int ARCHIVE_PORT_OFFSET = 4;
    private static final int FDATASYNC_LEVEL = 1;
    private static final String LOCAL_CONTROL_CHANNEL = "aeron:ipc?term-length=64k";

    private AeronReplica() {}

    public static void main(String[] arguments) {
        ReplicaLaunch launch = ReplicaLaunch.parseArguments(arguments);
        MediaDriver.Context driver = AeronTuning.createDriverContext(launch.layout(), launch.replicaIndex());
        File clusterDirectory = launch.getDirectory().resolve("cluster").toFile();
        ClusteredMediaDriver.launch(
                driver,
                createArchiveContext(launch),
                Timers.valueOf(arguments[0])
                        .configureContext(createConsensusContext(launch))
                        .clusterDir(clusterDirectory));
        ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .archiveContext(createArchiveClientContext())
                .clusterDir(clusterDirectory)
                .idleStrategySupplier(AeronTuning::createIdleStrategy)
                .errorHandler(Throwable::printStackTrace)
                .clusteredService(new EchoService()));
    }

    private static Archive.Context createArchiveContext(ReplicaLaunch launch) {
        return new Archive.Context()
                .archiveDir(launch.getDirectory().resolve("archive").toFile())
                .controlChannel(
                        "aeron:udp?endpoint=" + launch.layout().getEndpoint(launch.replicaIndex(), ARCHIVE_PORT_OFFSET))
                .localControlChannel(LOCAL_CONTROL_CHANNEL)
                .replicationChannel(AeronTuning.EPHEMERAL_CHANNEL)
                .archiveClientContext(new AeronArchive.Context().controlResponseChannel(AeronTuning.EPHEMERAL_CHANNEL))
                .recordingEventsEnabled(false)
                .threadingMode(ArchiveThreadingMode.DEDICATED)
                .idleStrategySupplier(AeronTuning::createIdleStrategy)
                .recorderIdleStrategySupplier(AeronTuning::createIdleStrategy)
                .fileSyncLevel(FDATASYNC_LEVEL)
                .catalogFileSyncLevel(FDATASYNC_LEVEL);
    }

    private static ConsensusModule.Context createConsensusContext(ReplicaLaunch launch) {
        return new ConsensusModule.Context()
                .clusterMemberId(launch.replicaIndex())
                .clusterMembers(formatMembers(launch.layout()))
                .ingressChannel(AeronTuning.INGRESS_CHANNEL)
                .logChannel("aeron:udp?term-length=16m|sparse=true")
                .replicationChannel(AeronTuning.EPHEMERAL_CHANNEL)
                .archiveContext(createArchiveClientContext())
                .fileSyncLevel(FDATASYNC_LEVEL)
                .sessionTimeoutNs(TimeUnit.MINUTES.toNanos(2))
                .errorHandler(Throwable::printStackTrace);
    }

    private static AeronArchive.Context createArchiveClientContext() {
        return new AeronArchive.Context()
                .controlRequestChannel(LOCAL_CONTROL_CHANNEL)
                .controlResponseChannel(LOCAL_CONTROL_CHANNEL)
                .idleStrategy(AeronTuning.createIdleStrategy());
    }

    /** A member's endpoints are, by port offset: ingress, consensus, log, catch-up and archive. */
    private static String formatMembers(ClusterLayout layout) {
        var members = new StringJoiner("|");
        for (int index = 0; index < layout.replicaCount(); index++) {
            var member = new StringJoiner(",").add(Integer.toString(index));
            for (int portOffset = AeronTuning.INGRESS_PORT_OFFSET; portOffset <= ARCHIVE_PORT_OFFSET; portOffset++) {
                member.add(layout.getEndpoint(index, portOffset));
            }
            members.add(member.toString());
        }
        return members.toString();
    }
}
