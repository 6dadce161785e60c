package io.holdfast.testbed.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.UnsupportedVersionException;
import org.junit.jupiter.api.Test;

class EpisodeScriptTest {
    @Test
    void acceptsStopOnSnapshotOfLaterClusterVersion() {
        var exception = new UnsupportedVersionException("the cluster state in state/snapshot-7.dat", 4, 1, 3);

        assertThat(exception.getMessage()).containsPattern(EpisodeScript.OLD_RELEASE_STOP_REASON);
    }

    @Test
    void rejectsStopOnUnknownFileFormat() {
        var exception = new UnsupportedVersionException("the file state/snapshot-7.dat", 4, 1, 3);

        assertThat(exception.getMessage()).doesNotContainPattern(EpisodeScript.OLD_RELEASE_STOP_REASON);
    }
}
