package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RecordDataLossEncoder;
import org.junit.jupiter.api.Test;

class DataLossRecoveryTest {
    private final EngineFixture fixture = new EngineFixture(1);

    @Test
    void keepsFirstAndLatestLossTimeOfOneSuspension() {
        recordLoss(100);
        recordLoss(200);

        assertThat(fixture.engine.getVenue().getDataLossTimeNs()).isEqualTo(100);
        assertThat(fixture.engine.getVenue().getLatestDataLossTimeNs()).isEqualTo(200);
    }

    private void recordLoss(long lastEntryTimeNs) {
        fixture.applyCommands(TestMessages.encodeMessage(buffer -> new RecordDataLossEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .lastEntryTimeNs(lastEntryTimeNs)
                .limit()));
    }
}
