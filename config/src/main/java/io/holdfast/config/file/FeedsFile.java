package io.holdfast.config.file;

import io.holdfast.config.FeedEntry;
import io.holdfast.config.FeedSubscribers;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.Secret;
import io.holdfast.platform.FileStatus;
import java.nio.file.Path;
import java.util.List;

/** The format of feeds.csv, the subscribers' side of the learners' tables and of subscribers.csv. No node reads it. */
public final class FeedsFile {
    public static final String FILE_NAME = "feeds.csv";

    private static final CsvFormat FORMAT = new CsvFormat(
            List.of("name", "host", "fix_port", "binary_port", "username", "password"),
            List.of(),
            TextFiles.Access.OWNER);

    private FeedsFile() {}

    public static List<FeedEntry> readFeeds(Path file) {
        return FORMAT.readRows(
                file,
                row -> new FeedEntry(
                        row.getText("name"),
                        row.getHost("host"),
                        row.getOptionalPort("fix_port"),
                        row.getOptionalPort("binary_port"),
                        SubscribersFile.parseUsername(row),
                        parsePassword(row)));
    }

    /** Writes a row for each learner, all with the same login. */
    public static void writeFeeds(Path file, List<LearnerConfig> learners, String username, Secret password) {
        FORMAT.writeRows(
                file,
                learners.stream()
                        .map(learner -> FORMAT.createRow(
                                learner.getNodeId(),
                                learner.host(),
                                learner.fixPort(),
                                learner.binaryPort(),
                                username,
                                password.text()))
                        .toList());
    }

    /** Makes the feeds.csv of {@code cluster} list its learners, and keeps the login. The first learner brings the first login. */
    public static void updateFeeds(ClusterFile cluster) {
        Path file = cluster.path().resolveSibling(FILE_NAME);
        List<LearnerConfig> learners = cluster.config().learners();
        if (learners.isEmpty()) {
            return;
        }
        if (FileStatus.isPresent(file)) {
            readFeeds(file).stream()
                    .findFirst()
                    .ifPresent(feed -> writeFeeds(file, learners, feed.username(), feed.password()));
        } else if (!FileStatus.isPresent(cluster.getSubscribersPath())) {
            SubscribersFile.addSubscriber(cluster.getSubscribersPath(), SubscribersFile.FIRST_USERNAME, learners, file);
        }
    }

    private static Secret parsePassword(Fields row) {
        String password = row.getText("password");
        if (password.length() > FeedSubscribers.MAX_PASSWORD_LENGTH) {
            throw row.createError(
                    "password", "password is longer than " + FeedSubscribers.MAX_PASSWORD_LENGTH + " characters");
        }
        return new Secret(password);
    }
}
