package io.holdfast.config;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Who may log in to the order-by-order feed: the rows of subscribers.csv. Names and passwords count as upper case. */
public record FeedSubscribers(Map<String, PasswordHash> passwordHashesByUsername) {
    public static final FeedSubscribers NONE = new FeedSubscribers(Map.of());

    // The field lengths of SoupBinTCP's Login Request.
    public static final int MAX_USERNAME_LENGTH = 6;
    public static final int MAX_PASSWORD_LENGTH = 10;

    private static final String PASSWORD_CHARACTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";

    public FeedSubscribers {
        passwordHashesByUsername = Collections.unmodifiableMap(new TreeMap<>(passwordHashesByUsername));
    }

    public static Secret generatePassword(RandomGenerator random) {
        return new Secret(random.ints(MAX_PASSWORD_LENGTH, 0, PASSWORD_CHARACTERS.length())
                .mapToObj(index -> String.valueOf(PASSWORD_CHARACTERS.charAt(index)))
                .collect(Collectors.joining()));
    }

    public static String normalizeCase(String text) {
        return text.toUpperCase(Locale.ROOT);
    }

    public boolean hasSubscriber(String username) {
        return passwordHashesByUsername.containsKey(normalizeCase(username));
    }

    public boolean verifyLogin(String username, Secret password) {
        PasswordHash hash = passwordHashesByUsername.get(normalizeCase(username));
        return hash != null && hash.verifyPassword(normalizeCase(password.text()));
    }

    /** Adds a subscriber, or replaces its password. */
    public FeedSubscribers withSubscriber(String username, Secret password, RandomGenerator random) {
        Map<String, PasswordHash> hashes = new TreeMap<>(passwordHashesByUsername);
        hashes.put(normalizeCase(username), PasswordHash.hashPassword(normalizeCase(password.text()), random));
        return new FeedSubscribers(hashes);
    }

    public FeedSubscribers withoutSubscriber(String username) {
        Map<String, PasswordHash> hashes = new TreeMap<>(passwordHashesByUsername);
        hashes.remove(normalizeCase(username));
        return new FeedSubscribers(hashes);
    }
}
