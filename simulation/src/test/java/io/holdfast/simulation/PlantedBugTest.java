package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Shows that the simulation finds bugs, by running it on production classes with one call removed or replaced. */
class PlantedBugTest {
    private static final int MAX_SEED = 1000;
    private static final String BATCH_APPLIER = "io.holdfast.engine.BatchApplier";

    private static final MutatingClassLoader.Mutation BLIND_RESUBMISSION = new MutatingClassLoader.Mutation(
            "io.holdfast.gateway.cluster.ClusterClient",
            "InFlightRequests.rewindTransmission",
            code -> code.invokestatic(
                    ClassDesc.of("io.holdfast.gateway.cluster.BlindResubmission"),
                    "resubmitUnderNewNumbers",
                    MethodTypeDesc.of(
                            ConstantDescs.CD_void, ClassDesc.of("io.holdfast.gateway.cluster.InFlightRequests"))));

    /** Drops the receiver, three ints and a long, and answers true. */
    private static final MutatingClassLoader.Mutation NO_INBOUND_NUMBER_CHECK = new MutatingClassLoader.Mutation(
            BATCH_APPLIER,
            "SessionNumbering.admitRequest",
            code -> code.pop2().pop2().pop2().iconst_1());

    /** Returns the failures of the first seed that has any, after checking that it fails in the same way again. */
    public static final class SeedSearch implements Supplier<List<String>> {
        @Override
        public List<String> get() {
            for (long seed = 1; seed <= MAX_SEED; seed++) {
                Simulation simulation = Simulation.runSeed(seed, false);
                List<String> failures = simulation.report.getFailures();
                if (!failures.isEmpty()) {
                    Simulation replay = Simulation.runSeed(seed, false);
                    assertThat(replay.simulator.getTraceHash()).isEqualTo(simulation.simulator.getTraceHash());
                    assertThat(replay.report.getFailures()).isEqualTo(failures);
                    System.out.println("seed " + seed + " finds the planted bug: " + failures.getFirst());
                    return failures;
                }
            }
            return List.of();
        }
    }

    /** Returns the failures of a slow election with orders in doubt. */
    public static final class SlowElection implements Supplier<List<String>> {
        @Override
        public List<String> get() {
            Simulation simulation =
                    Scenarios.createSimulation(1, new Scenarios.Scale(3, 2, 10, 5000, Duration.ofMillis(700)));
            simulation.runWithFaults(() -> Scenarios.forceSlowElection(simulation));
            return simulation.report.getFailures();
        }
    }

    /** The inbound MsgSeqNum is a second deduplication, so the bug shows only without it. */
    @Test
    void findsBlindResubmission() throws ReflectiveOperationException {
        assertThat(runMutated(SlowElection.class, NO_INBOUND_NUMBER_CHECK)).isEmpty();
        assertThat(runMutated(SlowElection.class, BLIND_RESUBMISSION)).isEmpty();
        assertThat(runMutated(SlowElection.class, NO_INBOUND_NUMBER_CHECK, BLIND_RESUBMISSION))
                .anyMatch(failure -> failure.startsWith("DUPLICATE_OUTCOME"));
    }

    @Test
    void findsSkippedJournalFsync() throws ReflectiveOperationException {
        assertThat(runMutated(SeedSearch.class, skipFsync("io.holdfast.gateway.journal.JournalFile")))
                .isNotEmpty();
    }

    @Test
    void findsSkippedLogFsync() throws ReflectiveOperationException {
        assertThat(runMutated(SeedSearch.class, skipFsync("io.holdfast.consensus.storage.SegmentFiles")))
                .isNotEmpty();
    }

    @Test
    void findsTakeoverWithoutLeaseSkip() throws ReflectiveOperationException {
        MutatingClassLoader.Mutation noLease = new MutatingClassLoader.Mutation(
                BATCH_APPLIER, "VenueState.getSequenceLease", code -> code.pop().lconst_0());

        assertThat(runMutated(SeedSearch.class, noLease)).isNotEmpty();
    }

    private static MutatingClassLoader.Mutation skipFsync(String className) {
        return new MutatingClassLoader.Mutation(className, "DiskFile.sync", CodeBuilder::pop);
    }

    private static List<String> runMutated(
            Class<? extends Supplier<List<String>>> taskClass, MutatingClassLoader.Mutation... mutations)
            throws ReflectiveOperationException {
        return new MutatingClassLoader(List.of(mutations)).runTask(taskClass);
    }
}
