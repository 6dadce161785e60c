package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.check.ViolationKind;
import io.holdfast.protocol.sbe.Reason;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Shows that the simulation finds bugs, by running it on production classes with one call removed or replaced. */
class PlantedBugTest {
    private static final int MAX_SEED = 2000;
    private static final String BATCH_APPLIER = "io.holdfast.engine.BatchApplier";
    private static final String MATCHING_PACKAGE = "io.holdfast.engine.matching";

    private static final MutatingClassLoader.Mutation BLIND_RESUBMISSION = new MutatingClassLoader.Mutation(
            "io.holdfast.gateway.cluster.ClusterClient",
            "InFlightRequests.rewindTransmission",
            code -> code.invokestatic(
                    ClassDesc.of("io.holdfast.gateway.cluster.BlindResubmission"),
                    "resubmitUnderNewNumbers",
                    MethodTypeDesc.of(
                            ConstantDescs.CD_long, ClassDesc.of("io.holdfast.gateway.cluster.InFlightRequests"))));

    /** Drops the receiver, three ints and a long, and answers true. */
    private static final MutatingClassLoader.Mutation NO_INBOUND_NUMBER_CHECK = new MutatingClassLoader.Mutation(
            BATCH_APPLIER,
            "SessionNumbering.admitRequest",
            code -> code.pop2().pop2().pop2().iconst_1());

    /** Searches all seeds. */
    public static final class SeedSearch implements Supplier<List<String>> {
        @Override
        public List<String> get() {
            return findFirstFailures(LongStream.rangeClosed(1, MAX_SEED), "");
        }
    }

    /** Searches the seeds that delay the copies of held requests, for failures that match a regular expression. */
    public static final class LateCopySeedSearch implements Supplier<Function<String, List<String>>> {
        @Override
        public Function<String, List<String>> get() {
            return regex ->
                    findFirstFailures(LongStream.rangeClosed(1, MAX_SEED).filter(LateCopySchedule::isUsedBy), regex);
        }
    }

    /** Searches the seeds with the venue's controls, for failures that match a regular expression. */
    public static final class ControlsSeedSearch implements Supplier<Function<String, List<String>>> {
        @Override
        public Function<String, List<String>> get() {
            return regex -> findFirstFailures(
                    LongStream.rangeClosed(1, MAX_SEED).map(index -> ControlsSchedule.FIRST_SEED + index), regex);
        }
    }

    /** Searches the seeds with the market's features, for failures that match a regular expression. */
    public static final class MarketSeedSearch implements Supplier<Function<String, List<String>>> {
        @Override
        public Function<String, List<String>> get() {
            return regex -> findFirstFailures(
                    LongStream.rangeClosed(1, MAX_SEED).map(index -> MarketSchedule.FIRST_SEED + index), regex);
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

    @Test
    void findsCopiesThatAreNeverForwarded() throws ReflectiveOperationException {
        MutatingClassLoader.Mutation noForwarding = new MutatingClassLoader.Mutation(
                "io.holdfast.cancel.CopyForwarder",
                "LeaderChannel.sendToLeader",
                code -> code.pop2().pop());

        assertThat(runMutated(LateCopySeedSearch.class, noForwarding).apply("^HELD_CANCEL_LOST"))
                .isNotEmpty();
    }

    /** The copy has no OrderID, and every order and ClOrdID counts as older than the copy. */
    @Test
    void findsLateCopyThatCancelsLaterOrder() throws ReflectiveOperationException {
        MutatingClassLoader.Mutation noNoticeOrderId = new MutatingClassLoader.Mutation(
                BATCH_APPLIER, "HeldRequestDecoder.orderId", code -> code.pop().lconst_0());
        assertThat(runMutated(
                                LateCopySeedSearch.class,
                                noNoticeOrderId,
                                skipClOrdIdAgeCheck(MATCHING_PACKAGE + ".clordid.ClOrdIdResolver"),
                                skipClOrdIdAgeCheck(MATCHING_PACKAGE + ".RequestValidator"))
                        .apply("^REPORT_OUT_OF_ORDER.* 150=4 "))
                .isNotEmpty();
    }

    @Test
    void findsRefusedReplaceThatLeavesItsClOrdIdFree() throws ReflectiveOperationException {
        MutatingClassLoader.Mutation freeClOrdId = new MutatingClassLoader.Mutation(
                MATCHING_PACKAGE + ".clordid.ClOrdIdRecorder",
                "MatchingRules.doesRefusalUseUpClOrdId",
                code -> code.pop().iconst_0());
        assertThat(runMutated(LateCopySeedSearch.class, freeClOrdId).apply("^WRONG_DUPLICATE_HANDLING"))
                .isNotEmpty();
    }

    @Test
    void findsLateCopyThatIsNeverRejected() throws ReflectiveOperationException {
        MutatingClassLoader.Mutation noReject = new MutatingClassLoader.Mutation(
                MATCHING_PACKAGE + ".OrderCommands",
                "ReportWriter.reportAnswer",
                code -> code.invokestatic(
                        ClassDesc.of(MATCHING_PACKAGE, "DroppedLateReject"),
                        "reportAnswer",
                        MethodTypeDesc.of(
                                ConstantDescs.CD_void,
                                ClassDesc.of(MATCHING_PACKAGE + ".report", "ReportWriter"),
                                ClassDesc.of(MATCHING_PACKAGE + ".order", "Request"),
                                ConstantDescs.CD_int,
                                ConstantDescs.CD_byte,
                                ClassDesc.of("io.holdfast.protocol.sbe.Reason"))));

        assertThat(runMutated(LateCopySeedSearch.class, noReject).apply("^HELD_CANCEL_LOST.* CANCEL "))
                .isNotEmpty();
    }

    /** Each control has one bug, and its own kind of violation must show that one. */
    @Test
    void findsEachIgnoredControl() throws ReflectiveOperationException {
        String validator = MATCHING_PACKAGE + ".RequestValidator";
        ClassDesc reason = ClassDesc.of(Reason.class.getName());
        Function<String, List<String>> search = runMutated(
                ControlsSeedSearch.class,
                new MutatingClassLoader.Mutation(
                        validator, "TradingHours.isOpen", code -> code.pop().iconst_1()),
                new MutatingClassLoader.Mutation(
                        validator,
                        "SessionPolicies.isFirmBlocked",
                        code -> code.pop2().iconst_0()),
                new MutatingClassLoader.Mutation(
                        validator,
                        "Firms.findExceededLimit",
                        code -> code.pop2().pop().getstatic(reason, Reason.NONE.name(), reason)),
                new MutatingClassLoader.Mutation(
                        MATCHING_PACKAGE + ".Taker",
                        "Instrument.hasBand",
                        code -> code.pop().iconst_0()),
                new MutatingClassLoader.Mutation(
                        MATCHING_PACKAGE + ".VenueControls", "StatusPublisher.onVenueOpenedOrClosed", CodeBuilder::pop),
                new MutatingClassLoader.Mutation(
                        MATCHING_PACKAGE + ".report.ReportWriter",
                        "AttributeMerger.mergeAttributes",
                        code -> code.pop().swap().pop()));

        for (ViolationKind kind : ViolationKind.values()) {
            if (kind.getPromise().equals("controls")) {
                assertThat(search.apply("^" + kind))
                        .as("the search for %s", kind)
                        .isNotEmpty();
            }
        }
    }

    @Test
    void findsAuctionPriceThatIgnoresQuantities() throws ReflectiveOperationException {
        MutatingClassLoader.Mutation equalQuantities = new MutatingClassLoader.Mutation(
                MATCHING_PACKAGE + ".AuctionPricer$SideWalk",
                "Orders.getLeavesQuantity",
                code -> code.pop2().iconst_1());

        assertThat(runMutated(MarketSeedSearch.class, equalQuantities).apply("^WRONG_UNCROSS"))
                .isNotEmpty();
    }

    @Test
    void findsLimitOrderThatRestsWithoutTrading() throws ReflectiveOperationException {
        MutatingClassLoader.Mutation noMakers = new MutatingClassLoader.Mutation(
                MATCHING_PACKAGE + ".Taker",
                "Instrument.toLevelKey",
                code -> code.pop2().pop2().lconst_0());

        assertThat(runMutated(MarketSeedSearch.class, noMakers).apply("^PRIORITY_IGNORED"))
                .isNotEmpty();
    }

    @Test
    void findsPostOnlyOrderThatTrades() throws ReflectiveOperationException {
        MutatingClassLoader.Mutation neverPostOnly = new MutatingClassLoader.Mutation(
                MATCHING_PACKAGE + ".TermsValidator",
                "ExtendedTerms.isPostOnly",
                code -> code.pop().iconst_0());

        assertThat(runMutated(MarketSeedSearch.class, neverPostOnly).apply("^ORDER_TERMS_IGNORED"))
                .isNotEmpty();
    }

    /** Returns the failures of the first seed with one that contains {@code regex}, after checking that it fails in the same way again. */
    private static List<String> findFirstFailures(LongStream seeds, String regex) {
        for (long seed : seeds.toArray()) {
            Simulation simulation = Simulation.runSeed(seed, false);
            List<String> failures = simulation.report.getFailures();
            if (failures.stream().anyMatch(Pattern.compile(regex).asPredicate())) {
                Simulation replay = Simulation.runSeed(seed, false);
                assertThat(replay.simulator.getTraceHash()).isEqualTo(simulation.simulator.getTraceHash());
                assertThat(replay.report.getFailures()).isEqualTo(failures);
                System.out.println("seed " + seed + " finds the planted bug: " + failures.getFirst());
                return failures;
            }
        }
        return List.of();
    }

    private static MutatingClassLoader.Mutation skipClOrdIdAgeCheck(String className) {
        return new MutatingClassLoader.Mutation(
                className,
                "RequestPositions.isSentAfter",
                code -> code.pop2().pop2().iconst_0());
    }

    private static MutatingClassLoader.Mutation skipFsync(String className) {
        return new MutatingClassLoader.Mutation(className, "DiskFile.sync", CodeBuilder::pop);
    }

    private static <T> T runMutated(Class<? extends Supplier<T>> taskClass, MutatingClassLoader.Mutation... mutations)
            throws ReflectiveOperationException {
        return new MutatingClassLoader(List.of(mutations)).runTask(taskClass);
    }
}
