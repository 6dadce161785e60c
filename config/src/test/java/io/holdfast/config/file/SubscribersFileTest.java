package io.holdfast.config.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.config.ConfigException;
import io.holdfast.config.FeedEntry;
import io.holdfast.config.FeedSubscribers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubscribersFileTest {
    @TempDir
    private Path directory;

    private Path subscribersFile;
    private Path feedsFile;

    @BeforeEach
    void generateCluster() {
        ClusterGenerator.generateCluster(directory, new ClusterPlan(3, 1, 2, 1, 1, 9000).withLearnerCount(2));
        subscribersFile = directory.resolve(SubscribersFile.FILE_NAME);
        feedsFile = directory.resolve(FeedsFile.FILE_NAME);
    }

    @Test
    void theSubscribersOfAPromotionApplyUntilTheFileIsNewer(@TempDir Path dataDirectory) throws IOException {
        Path promotedFile = dataDirectory.resolve(SubscribersFile.PROMOTED_FILE_NAME);
        Files.writeString(promotedFile, SubscribersFile.readText(directory.resolve("absent.csv")));
        Files.setLastModifiedTime(subscribersFile, FileTime.fromMillis(1000));
        Files.setLastModifiedTime(promotedFile, FileTime.fromMillis(2000));
        assertThat(SubscribersFile.readLatestSubscribers(subscribersFile, dataDirectory))
                .isEqualTo(FeedSubscribers.NONE);

        Files.setLastModifiedTime(subscribersFile, FileTime.fromMillis(3000));

        assertThat(SubscribersFile.readLatestSubscribers(subscribersFile, dataDirectory)
                        .hasSubscriber(SubscribersFile.FIRST_USERNAME))
                .isTrue();
        assertThat(promotedFile).doesNotExist();
    }

    @Test
    void initWritesValidLoginForEachLearner() throws IOException {
        List<FeedEntry> feeds = FeedsFile.readFeeds(feedsFile);

        assertThat(Files.readAllLines(feedsFile)).first().isEqualTo("name,host,fix_port,binary_port,username,password");
        assertThat(feeds).map(FeedEntry::name).containsExactly("learner-0", "learner-1");
        assertThat(feeds).allMatch(this::isAccepted);
        assertThat(Files.readString(subscribersFile))
                .doesNotContain(feeds.getFirst().password().text());
    }

    @Test
    void revocationLeavesOtherSubscribers() {
        Path otherFile = directory.resolve("other.csv");
        SubscribersFile.addSubscriber(
                subscribersFile,
                "acme",
                ClusterFile.readFile(directory.resolve(ClusterFile.FILE_NAME))
                        .config()
                        .learners(),
                otherFile);
        SubscribersFile.removeSubscriber(subscribersFile, "feed01");

        assertThat(FeedsFile.readFeeds(feedsFile)).noneMatch(this::isAccepted);
        assertThat(FeedsFile.readFeeds(otherFile)).hasSize(2).allMatch(this::isAccepted);

        SubscribersFile.removeSubscriber(subscribersFile, "ACME");
        assertThat(SubscribersFile.readSubscribers(subscribersFile)).isEqualTo(FeedSubscribers.NONE);
    }

    @Test
    void updateListsTheCurrentLearnersWithTheSameLogin() {
        FeedEntry remainingFeed = FeedsFile.readFeeds(feedsFile).getLast();
        Path configFile = directory.resolve(ClusterFile.FILE_NAME);
        ClusterFile.readFile(configFile).removeLearner(0, () -> {});
        FeedsFile.updateFeeds(ClusterFile.readFile(configFile));

        assertThat(FeedsFile.readFeeds(feedsFile)).containsExactly(remainingFeed);
    }

    @ParameterizedTest
    @CsvSource({"feed01, another letter case", "TOOLONG, 1 to 6 letters and digits"})
    void invalidUsernameIsReportedWithItsLine(String username, String expectedCause) throws IOException {
        Files.writeString(
                subscribersFile,
                Files.readAllLines(subscribersFile).getLast().replace("FEED01", username),
                StandardOpenOption.APPEND);

        assertThatThrownBy(() -> SubscribersFile.readSubscribers(subscribersFile))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("subscribers.csv:3", expectedCause);
    }

    private boolean isAccepted(FeedEntry feed) {
        return SubscribersFile.readSubscribers(subscribersFile).verifyLogin(feed.username(), feed.password());
    }
}
