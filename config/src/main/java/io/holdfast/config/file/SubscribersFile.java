package io.holdfast.config.file;

import io.holdfast.config.ConfigException;
import io.holdfast.config.FeedSubscribers;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.Secret;
import io.holdfast.platform.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The format of subscribers.csv, which the learners read. */
public final class SubscribersFile {
    public static final String FILE_NAME = "subscribers.csv";

    /** In a learner's data directory: the content that a promotion has sent. */
    public static final String PROMOTED_FILE_NAME = "promoted-subscribers.csv";

    /** The subscriber that a new cluster has. */
    static final String FIRST_USERNAME = "FEED01";

    private static final CsvFormat FORMAT =
            new CsvFormat(List.of("username", "password_hash"), List.of(), TextFiles.Access.OWNER);
    private static final Pattern USERNAME_PATTERN =
            Pattern.compile("[A-Za-z0-9]{1," + FeedSubscribers.MAX_USERNAME_LENGTH + "}");

    private SubscribersFile() {}

    /** Returns no subscribers if the file is absent. */
    public static FeedSubscribers readSubscribers(Path file) {
        Map<String, PasswordHash> hashes = new HashMap<>();
        if (FileStatus.isPresent(file)) {
            for (Fields row : FORMAT.readRows(file, Function.identity())) {
                if (hashes.put(parseUsername(row), SessionsFile.parsePasswordHash(row)) != null) {
                    throw row.createError("username", "username is already in an earlier row, in another letter case");
                }
            }
        }
        return new FeedSubscribers(hashes);
    }

    /** Returns the content of a valid file, or that of one without rows if it is absent. */
    public static String readText(Path file) {
        return readSubscribers(file).equals(FeedSubscribers.NONE)
                ? "username,password_hash\n"
                : TextFiles.readText(file);
    }

    /** Reads the later one of {@code file} and the one that a promotion has left in {@code dataDirectory}, which then ends. */
    public static FeedSubscribers readLatestSubscribers(Path file, Path dataDirectory) {
        Path promotedFile = dataDirectory.resolve(PROMOTED_FILE_NAME);
        if (!FileStatus.isPresent(promotedFile)) {
            return readSubscribers(file);
        }
        try {
            if (!FileStatus.isPresent(file)
                    || Files.getLastModifiedTime(file).compareTo(Files.getLastModifiedTime(promotedFile)) <= 0) {
                return readSubscribers(promotedFile);
            }
            FeedSubscribers subscribers = readSubscribers(file);
            Files.delete(promotedFile);
            return subscribers;
        } catch (IOException e) {
            throw new ConfigException(promotedFile, e);
        }
    }

    /** Gives {@code username} a new password, and writes that subscriber's feeds.csv to {@code feedsFile}. */
    public static void addSubscriber(Path file, String username, List<LearnerConfig> learners, Path feedsFile) {
        String validName = FORMAT.parseArguments(Map.of("username", username), SubscribersFile::parseUsername);
        SecureRandom random = new SecureRandom();
        Secret password = FeedSubscribers.generatePassword(random);
        FeedSubscribers subscribers = readSubscribers(file).withSubscriber(validName, password, random);
        FeedsFile.writeFeeds(feedsFile, learners, validName, password);
        writeSubscribers(file, subscribers);
    }

    public static void removeSubscriber(Path file, String username) {
        FeedSubscribers subscribers = readSubscribers(file);
        if (!subscribers.hasSubscriber(username)) {
            throw new ConfigException(file, "has no row for " + Fields.quoteText(username));
        }
        writeSubscribers(file, subscribers.withoutSubscriber(username));
    }

    static String parseUsername(Fields row) {
        String username = row.getText("username");
        if (!USERNAME_PATTERN.matcher(username).matches()) {
            throw row.createValueError(
                    "username", "1 to " + FeedSubscribers.MAX_USERNAME_LENGTH + " letters and digits");
        }
        return FeedSubscribers.normalizeCase(username);
    }

    private static void writeSubscribers(Path file, FeedSubscribers subscribers) {
        FORMAT.writeRows(
                file,
                subscribers.passwordHashesByUsername().entrySet().stream()
                        .map(entry -> FORMAT.createRow(
                                entry.getKey(), entry.getValue().toText()))
                        .toList());
    }
}
