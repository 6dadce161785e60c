package io.holdfast.marketdata.wire;

import io.holdfast.config.Secret;
import java.util.Locale;
import java.util.Optional;

/** The payload of a Login Request. SoupBinTCP ignores the letter case of {@code username} and {@code password}. */
public record LoginRequest(String username, Secret password, FeedPosition position) {
    private static final int PASSWORD_OFFSET = 6;
    private static final int POSITION_OFFSET = 16;

    /** Returns nothing for a malformed payload. */
    public static Optional<LoginRequest> parsePayload(String payload) {
        if (payload.length() != POSITION_OFFSET + FeedPosition.TEXT_LENGTH) {
            return Optional.empty();
        }
        try {
            return Optional.of(new LoginRequest(
                    payload.substring(0, PASSWORD_OFFSET).strip(),
                    new Secret(
                            payload.substring(PASSWORD_OFFSET, POSITION_OFFSET).strip()),
                    FeedPosition.parsePayload(payload.substring(POSITION_OFFSET))));
        } catch (NumberFormatException e) {
            return Optional.empty();
        }
    }

    public String toPayload() {
        return String.format(Locale.ROOT, "%-6s%-10s%s", username, password.text(), position.toPayload());
    }
}
