package io.holdfast.engine;

import static io.holdfast.engine.TestMessages.encodeActivation;
import static io.holdfast.engine.TestMessages.encodeBatch;
import static io.holdfast.engine.TestMessages.encodeItems;
import static io.holdfast.engine.TestMessages.encodeJournalMark;
import static io.holdfast.engine.TestMessages.encodeOperatorCommand;
import static io.holdfast.engine.TestMessages.encodeRegistration;
import static io.holdfast.engine.TestMessages.encodeTick;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.Arrays;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class UnknownCommandTest {
    private final EngineFixture fixture = new EngineFixture(1);

    static Stream<byte[]> getUnknownCommands() {
        byte[] unknownTemplate = encodeTick();
        new MessageHeaderEncoder().wrap(new UnsafeBuffer(unknownTemplate), 0).templateId(250);
        return Stream.of(
                unknownTemplate,
                encodeJournalMark(1),
                encodeRegistration(-1, 1, 1),
                encodeOperatorCommand(unknownTemplate),
                encodeOperatorCommand(encodeTick()),
                encodeBatch(EngineFixture.PRIMARY, 1, 1, unknownTemplate),
                encodeBatch(EngineFixture.PRIMARY, 1, 1, encodeTick()),
                encodeBatch(EngineFixture.PRIMARY, 1, 1, Arrays.copyOf(encodeJournalMark(1), 12)));
    }

    @ParameterizedTest
    @MethodSource("getUnknownCommands")
    void stopsAtCommittedCommandThatNoLeaderProposes(byte[] command) {
        assertThat(MessageValidator.isValidCommand(new UnsafeBuffer(command), 0, command.length))
                .isFalse();
        assertStopsAt(command, "cannot decode");
    }

    @Test
    void stopsAtActivationOfUnsupportedVersion() {
        assertStopsAt(encodeActivation(ClusterVersion.LATEST + 1), "activates cluster version");
        assertThat(fixture.engine.getActiveVersion()).isEqualTo(ClusterVersion.LATEST);
    }

    @Test
    void keepsActiveVersionAcrossSnapshotAndLowerActivation() {
        fixture.applyCommands(encodeActivation(ClusterVersion.V1));
        fixture.restoreSnapshot(fixture.takeSnapshot());

        assertThat(fixture.engine.getActiveVersion()).isEqualTo(ClusterVersion.LATEST);
    }

    private void assertStopsAt(byte[] command, String expectedReason) {
        long index = fixture.engine.getAppliedIndex() + 1;
        UnsafeBuffer entry = new UnsafeBuffer(encodeItems(command));

        assertThat(fixture.engine.applyEntry(index, 0, entry, 0, entry.capacity()))
                .isFalse();
        assertThat(fixture.engine.getAppliedIndex()).isEqualTo(index - 1);
        assertThat(fixture.node.getStopReason().orElseThrow()).contains("log entry " + index, expectedReason);
    }
}
