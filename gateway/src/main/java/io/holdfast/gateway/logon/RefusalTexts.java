package io.holdfast.gateway.logon;

import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.session.DisconnectReason;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes a refused Logon for the operator. A broker's values appear bounded and printable, and its password never. */
final class RefusalTexts {
    private static final int MAX_VALUE_LENGTH = 64;
    /** The fields that can make an authenticated Logon invalid, and hold no secret. */
    private static final int[] SESSION_TAGS = {
        Tags.MSG_SEQ_NUM,
        Tags.SENDING_TIME,
        Tags.ENCRYPT_METHOD,
        Tags.HEART_BT_INT,
        Tags.RESET_SEQ_NUM_FLAG,
        Tags.NEXT_EXPECTED_MSG_SEQ_NUM,
        Tags.DEFAULT_APPL_VER_ID
    };

    private RefusalTexts() {}

    /** The value ends at an equals sign, because after a missing delimiter it includes the next field. */
    static String formatValue(FixMessage message, int tag) {
        String value = message.getString(tag);
        int separatorIndex = value.indexOf('=');
        int length = Math.min(separatorIndex < 0 ? value.length() : separatorIndex, MAX_VALUE_LENGTH);
        return value.substring(0, length).replaceAll("[^ -~]", "?") + (length < value.length() ? "..." : "");
    }

    static String describeMismatch(String fieldName, int tag, String expected, FixMessage message) {
        return "%s(%d): expected %s, received %s"
                .formatted(
                        fieldName,
                        tag,
                        expected,
                        message.hasField(tag) ? "'" + formatValue(message, tag) + "'" : "none");
    }

    /** Returns the cause of a refusal by {@link Authenticator}, or null if {@code reason} says it all. */
    static @Nullable String describeIdentity(DisconnectReason reason, FixMessage logon, SessionDefinition session) {
        if (reason == DisconnectReason.INVALID_LOGON) {
            return logon.hasBeginString(session.fixVersion())
                    ? describeMismatch("TargetCompID", Tags.TARGET_COMP_ID, "'" + session.targetCompId() + "'", logon)
                    : describeMismatch(
                            "BeginString",
                            Tags.BEGIN_STRING,
                            "'" + SessionsFile.getBeginString(session.fixVersion()) + "'",
                            logon);
        }
        return reason == DisconnectReason.BAD_CREDENTIALS ? describeCredentials(logon, session) : null;
    }

    /** Appends the received session fields to {@code problem}, which is the Text(58) of the Logout. */
    static String describeInvalidLogon(String problem, FixMessage logon) {
        return IntStream.of(SESSION_TAGS)
                .filter(logon::hasField)
                .mapToObj(tag -> tag + "=" + formatValue(logon, tag))
                .collect(Collectors.joining(" ", problem + "; received ", ""));
    }

    static String describeReason(DisconnectReason reason) {
        return switch (reason) {
            case TOO_MANY_FAILED_LOGONS -> "Too many Logons with wrong credentials from this host within a minute";
            case TOO_MANY_PENDING_LOGONS -> "The gateway has too many connections that are not logged on";
            case ALREADY_LOGGED_ON -> "The session is already logged on at this gateway";
            case SESSION_DISABLED -> "The session is disabled";
            case REFUSED_BY_CLUSTER -> "The matchers refused the Logon";
            case NO_MAJORITY -> "The Logon was not committed within 2 s";
            case DRAINING -> "The gateway is draining, stopping or isolated, or the session was moved";
            case CLOSED_BY_BROKER -> "The broker closed the connection before the reply";
            default -> "The Logon is invalid";
        };
    }

    /** A wrong Username is printed only beside the right password, because it could otherwise be a password itself. */
    private static String describeCredentials(FixMessage logon, SessionDefinition session) {
        String username = logon.getString(Tags.USERNAME);
        if (!logon.hasField(Tags.PASSWORD) && !logon.hasField(Tags.RAW_DATA)) {
            return "Password(554) is missing";
        }
        if (username.equals(session.username())) {
            return logon.hasField(Tags.PASSWORD) ? "Password(554) is wrong" : "Password(554) is missing";
        }
        if (!logon.hasField(Tags.PASSWORD) && !logon.hasField(Tags.USERNAME)) {
            return "The password in RawData(96) is wrong";
        }
        String password = logon.getString(Tags.PASSWORD);
        return session.passwordHash().verifyPassword(password) && !username.contains(password)
                ? describeMismatch("Username", Tags.USERNAME, "'" + session.username() + "'", logon)
                : "Username(553): expected '" + session.username()
                        + "', received another value, which may be a password";
    }
}
