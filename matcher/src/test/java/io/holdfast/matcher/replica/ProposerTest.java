package io.holdfast.matcher.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.Metrics;
import io.holdfast.platform.Clock;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.TickEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ProposerTest {
    private final StubLog log = new StubLog();
    private final Proposer proposer = new Proposer(
            log.toLog(),
            1024,
            () -> true,
            new Clock() {
                @Override
                public long getNanoTime() {
                    return 0;
                }

                @Override
                public long getEpochNanos() {
                    return 0;
                }
            },
            new Metrics());
    private final UnsafeBuffer command = new UnsafeBuffer(new byte[Messages.HEADER_LENGTH]);

    ProposerTest() {
        new TickEncoder().wrapAndApplyHeader(command, 0, new MessageHeaderEncoder());
    }

    @Test
    void acceptsOperatorCommandAfterGatewaysHaveFilledTheEntry() {
        assertThat(fillEntry()).isPositive();
        assertThat(proposer.appendCommand(command, 0, command.capacity())).isTrue();
    }

    @Test
    void keepsGatewayBacklogOutOfTheLogOnlyWhileTheEngineIsBehind() {
        for (int i = 0; i < 20; i++) {
            assertThat(fillEntry()).isPositive();
            proposer.proposeEntry(0);
        }
        log.commitIndex = 20;
        assertThat(fillEntry()).isZero();
        assertThat(proposer.appendCommand(command, 0, command.capacity())).isTrue();

        for (; log.appliedIndex < 15; log.appliedIndex++) {
            proposer.onEntryApplied(960);
        }
        assertThat(fillEntry()).isPositive();
    }

    private int fillEntry() {
        int commandCount = 0;
        while (proposer.appendGatewayCommand(command, 0, command.capacity())) {
            commandCount++;
        }
        return commandCount;
    }
}
