package io.holdfast.cli.records;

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
        defineSession(FixVersion.FIX_4_4, 0, 100, 0);
        defineSession(FixVersion.FIX_4_2, 50, 200, 3);

        assertThat(sessions.getReportRecipient(0, 40, 3).fixVersion()).isEqualTo(FixVersion.FIX_4_4);
        assertThat(sessions.getReportRecipient(0, 41, 4).fixVersion())
                .as("a fill while the broker was logged out")
                .isEqualTo(FixVersion.FIX_4_2);
        assertThat(sessions.getIdentityAt(0, 150).fixVersion()).isEqualTo(FixVersion.FIX_4_4);
        assertThat(sessions.getIdentityAt(0, 250).fixVersion()).isEqualTo(FixVersion.FIX_4_2);
    }

    private void defineSession(FixVersion version, long lastExecId, long timeNs, long numberedReportIndex) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[128]);
        new ArchivedSessionEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .fixVersion(version)
                .lastExecId(lastExecId)
                .timeNs(timeNs)
                .numberedReportIndex(numberedReportIndex);
        sessions.addArchivedSession(message);
    }
}
