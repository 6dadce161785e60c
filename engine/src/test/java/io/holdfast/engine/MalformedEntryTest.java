package io.holdfast.engine;

import static io.holdfast.engine.TestMessages.encodeBatch;
import static io.holdfast.engine.TestMessages.encodeBusinessReject;
import static io.holdfast.engine.TestMessages.encodeCancelFirmOrders;
import static io.holdfast.engine.TestMessages.encodeClientLost;
import static io.holdfast.engine.TestMessages.encodeCloseDay;
import static io.holdfast.engine.TestMessages.encodeInstrument;
import static io.holdfast.engine.TestMessages.encodeItems;
import static io.holdfast.engine.TestMessages.encodeJournalMark;
import static io.holdfast.engine.TestMessages.encodeLogon;
import static io.holdfast.engine.TestMessages.encodeOperatorCommand;
import static io.holdfast.engine.TestMessages.encodeRecord;
import static io.holdfast.engine.TestMessages.encodeRegistration;
import static io.holdfast.engine.TestMessages.encodeSession;
import static io.holdfast.engine.TestMessages.encodeSetNumbers;
import static io.holdfast.engine.TestMessages.encodeTick;
import static io.holdfast.engine.TestMessages.encodeVenue;
import static io.holdfast.engine.TestMessages.encodeVerifyChecksum;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ActivateVersionDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MalformedEntryTest {
    static LongStream getSeeds() {
        return LongStream.range(0, 30);
    }

    /** The second replica splits entries differently, so it also checks that the step budget changes no result. */
    @ParameterizedTest
    @MethodSource("getSeeds")
    void appliesMutatedEntriesOfVersionOneIdenticallyOnEveryReplica(long seed) {
        assertThat(replayMutatedEntries(seed, ClusterVersion.V1, _ -> true).malformedMessageCount())
                .isPositive();
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void appliesEveryMutatedEntryThatALeaderWouldPropose(long seed) {
        EngineCounters counters = replayMutatedEntries(seed, ClusterVersion.LATEST, MalformedEntryTest::isProposable);
        assertThat(counters.malformedMessageCount()).isZero();
    }

    private static boolean isProposable(byte[] entry) {
        UnsafeBuffer buffer = new UnsafeBuffer(entry);
        for (int offset = 0; offset < entry.length; ) {
            int length = MessageValidator.getItemLength(buffer, offset, entry.length);
            offset += Messages.LENGTH_PREFIX_SIZE;
            if (!MessageValidator.isValidCommand(buffer, offset, length)
                    || Messages.getTemplateId(buffer, offset) == ActivateVersionDecoder.TEMPLATE_ID) {
                return false;
            }
            offset += length;
        }
        return true;
    }

    private static EngineCounters replayMutatedEntries(long seed, int clusterVersion, Predicate<byte[]> isAppended) {
        EngineFixture fixture = new EngineFixture(seed, EngineConfig.forSimulation(), clusterVersion);
        RandomWorkload workload = new RandomWorkload(fixture, seed);
        workload.runSteps(30);
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = 0; i < 1000; i++) {
            byte[] entry = mutateEntry(createEntry(fixture, workload, random), random);
            if (isAppended.test(entry)) {
                fixture.appendEntry(entry);
            }
        }
        EngineConfig base = EngineConfig.forSimulation();
        EngineFixture replica = new EngineFixture(
                seed,
                new EngineConfig(base.allocatorFactory(), base.store(), base.snapshot(), 1, 3, base.runsWarmUp()),
                clusterVersion);
        replica.log.addAll(fixture.log.subList(replica.log.size(), fixture.log.size()));
        replica.replayLog();

        assertThat(replica.engine.getVenue().getCounters())
                .isEqualTo(fixture.engine.getVenue().getCounters());
        assertThat(replica.engine.getChecksum()).isEqualTo(fixture.engine.getChecksum());
        assertThat(fixture.log).hasSizeGreaterThan(200);
        return fixture.engine.getVenue().getCounters();
    }

    @Test
    void usesUpNumberOfMalformedRequest() {
        EngineFixture fixture = new EngineFixture(8, EngineConfig.forSimulation(), ClusterVersion.V1);
        fixture.addSession("F");
        fixture.applyRequests(EngineFixture.PRIMARY, new byte[5], encodeLogon(0, 1, 1, 1, false));

        assertThat(fixture.engine.getSessions().getLastRequestNumber(EngineFixture.PRIMARY))
                .isEqualTo(2);
        assertThat(fixture.engine.getSessions().getSessionEpoch(0)).isEqualTo(1);
        assertThat(fixture.engine.getVenue().getCounters().malformedMessageCount())
                .isEqualTo(1);
    }

    private static byte[] createEntry(EngineFixture fixture, RandomWorkload workload, SplittableRandom random) {
        TestSession session = workload.sessions.get(random.nextInt(workload.sessions.size()));
        int clientId = EngineFixture.PRIMARY;
        byte[] batch = encodeBatch(
                clientId,
                fixture.engine.getSessions().getClientEpoch(clientId),
                fixture.engine.getSessions().getLastRequestNumber(clientId) + 1,
                session.createRequest(RequestType.get((short) random.nextInt(7)), TestSession.SELL, 3),
                encodeRecord(
                        session.sessionId,
                        session.getEpoch(),
                        record -> record.reportIndex(session.getReports().size()),
                        encodeBusinessReject(1)),
                random.nextInt(4) == 0 ? encodeLogon(session.sessionId, 1, 1, 1, true) : encodeJournalMark(2));
        List<byte[]> commands = List.of(
                encodeSession("S0", "F", _ -> {}),
                encodeInstrument(),
                encodeVenue(5),
                encodeCloseDay(0),
                encodeTick(),
                encodeCancelFirmOrders("F"),
                encodeSetNumbers(0, 1, 1),
                encodeClientLost(0, 1),
                encodeRegistration(0, 1, 1),
                encodeVerifyChecksum(1, 1));
        byte[] command = commands.get(random.nextInt(commands.size()));
        return encodeItems(batch, random.nextBoolean() ? command : encodeOperatorCommand(command));
    }

    private static byte[] mutateEntry(byte[] entry, SplittableRandom random) {
        for (int i = random.nextInt(1, 4); i > 0; i--) {
            entry[random.nextInt(entry.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt(256) : random.nextInt(-1, 3));
        }
        return random.nextInt(8) == 0 ? Arrays.copyOf(entry, random.nextInt(entry.length)) : entry;
    }
}
