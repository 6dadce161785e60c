package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.ArchivedSessionEncoder;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SessionIdentitiesTest {
    private final SessionIdentities sessions = new SessionIdentities();

    @Test
    void findsVersionInWhichEachMessageWasSent() {
        defineSession(FixVersion.FIX_4_4, 0, 100, 0, 0);
        defineSession(FixVersion.FIX_4_2, 50, 200, 3, 2);

        assertThat(sessions.getReportRecipient(0, 40, 3, 1).fixVersion()).isEqualTo(FixVersion.FIX_4_4);
        assertThat(sessions.getReportRecipient(0, 41, 4, 1).fixVersion())
                .as("a fill while the broker was logged out")
                .isEqualTo(FixVersion.FIX_4_2);
        assertThat(sessions.getIdentityAt(0, 150, -1).fixVersion()).isEqualTo(FixVersion.FIX_4_4);
        assertThat(sessions.getIdentityAt(0, 250, -1).fixVersion()).isEqualTo(FixVersion.FIX_4_2);
    }

    @Test
    void findsVersionOfEachRepeat() {
        defineSession(FixVersion.FIX_4_4, 0, 100, 0, 0);
        defineSession(FixVersion.FIX_4_2, 50, 200, 3, 3);

        for (int runIndex = 0; runIndex < 5; runIndex++) {
            FixVersion expected = runIndex < 3 ? FixVersion.FIX_4_4 : FixVersion.FIX_4_2;
            assertThat(sessions.getReportRecipient(0, 40, 3, runIndex).fixVersion())
                    .isEqualTo(expected);
            assertThat(sessions.getIdentityAt(0, 150, runIndex).fixVersion()).isEqualTo(expected);
        }
    }

    private void defineSession(
            FixVersion version, long lastExecId, long timeNs, long numberedReportIndex, int endRunIndex) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[128]);
        new ArchivedSessionEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .fixVersion(version)
                .lastExecId(lastExecId)
                .timeNs(timeNs)
                .numberedReportIndex(numberedReportIndex)
                .endRunIndex(endRunIndex);
        sessions.addArchivedSession(message);
    }
}
