package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.SimulatedDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only running gateway cannot write its journal marks. The matchers are healthy, and must not infer an outage. */
class GatewayDiskScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final SimulatedDisk disk = venue.primary.getDisk();

    @BeforeEach
    void stopBackup() {
        venue.backup.powerOff();
        venue.runForMs(5000);
    }

    @Test
    void answersWithoutDelayWhileWritesFail() {
        disk.getFaults().failOperations(DiskFaults.PERSISTENT, "");

        assertAnswersAfterIdleTime();
    }

    @Test
    void answersWithoutDelayWhileWriteHangs() {
        disk.getFaults().hangOperations("");

        assertAnswersAfterIdleTime();
    }

    private void assertAnswersAfterIdleTime() {
        venue.runForMs(3000);
        venue.broker.sendMessage("D", "11=Y|55=SYM0|54=1|38=1|40=2|44=5");
        venue.runForMs(100);
        assertThat(venue.broker.listMessages("11=Y")).singleElement().asString().contains("|150=0|");

        venue.runForMs(3000);
        venue.getSeller().tryLogOn(SessionVenue.BACKUP, 1, "141=N");
        venue.runForMs(500);
        assertThat(venue.getSeller().listMessages("35=A")).hasSize(1);
    }
}
