package io.holdfast.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.FeedEntry;
import io.holdfast.config.Secret;
import org.junit.jupiter.api.Test;

class BookViewTest {
    @Test
    void isLiveOnlyAfterTheReplayBehindItsSnapshot() {
        BookView view = new BookView("A", 10);
        view.onFollowing(new FeedEntry("learner-0", "localhost", 1, 2, "FEED01", new Secret("ABCDE12345")));
        assertThat(view.findFailure()).isEqualTo("learner-0: the replay has not ended");

        view.onHeartbeat();
        assertThat(view.findFailure()).isNull();
    }
}
