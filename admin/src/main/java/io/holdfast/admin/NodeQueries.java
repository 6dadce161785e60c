package io.holdfast.admin;

import io.holdfast.platform.link.Credential;
import io.holdfast.platform.link.Keyring;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.ListHistoryDecoder;
import io.holdfast.protocol.sbe.LoadedCredentialsEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.QueryCredentialsDecoder;
import io.holdfast.protocol.sbe.QuerySettingsDecoder;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Answers ListHistory, QueryCredentials and QuerySettings. */
final class NodeQueries {
    private static final int MAX_PAGE_BYTES = 60 * 1024;
    private static final MessageLayout HISTORY_LAYOUT = new MessageLayout(ListHistoryDecoder.class);
    private static final MessageLayout CREDENTIALS_LAYOUT = new MessageLayout(QueryCredentialsDecoder.class);
    private static final MessageLayout SETTINGS_LAYOUT = new MessageLayout(QuerySettingsDecoder.class);

    private final History history;
    private final Supplier<Keyring> keyring;
    private final byte[] encodedSettings;

    NodeQueries(History history, Supplier<Keyring> keyring, byte[] encodedSettings) {
        this.history = history;
        this.keyring = keyring;
        this.encodedSettings = encodedSettings;
    }

    /** Returns false for any other message, and for a malformed one. */
    boolean tryAnswerQuery(Link link, DirectBuffer buffer, int offset, int length) {
        if (hasLayout(HISTORY_LAYOUT, buffer, offset, length)) {
            sendHistory(link, new ListHistoryDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder()));
        } else if (hasLayout(CREDENTIALS_LAYOUT, buffer, offset, length)) {
            sendCredentials(
                    link,
                    new QueryCredentialsDecoder()
                            .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                            .commandId());
        } else if (hasLayout(SETTINGS_LAYOUT, buffer, offset, length)) {
            OperatorReplies.sendBytes(
                    link,
                    new QuerySettingsDecoder()
                            .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                            .commandId(),
                    encodedSettings);
        } else {
            return false;
        }
        return true;
    }

    private void sendHistory(Link link, ListHistoryDecoder query) {
        long commandId = query.commandId();
        String path = findPath(query.topic());
        if (path == null || query.cursor() < 0 || query.maxBytes() < 1) {
            OperatorReplies.sendResult(link, commandId, CommandOutcome.INVALID);
            return;
        }
        history.readPage(
                path,
                query.cursor(),
                Math.min(query.maxBytes(), MAX_PAGE_BYTES),
                result -> result.ifPresentOrElse(
                        page -> sendItem(
                                link,
                                commandId,
                                page.startPosition(),
                                page.text(),
                                page.text().capacity()),
                        () -> OperatorReplies.sendResult(link, commandId, CommandOutcome.CONFLICT)));
    }

    private static @Nullable String findPath(int topicNumber) {
        int flightIndex = topicNumber - FlightLog.FIRST_TOPIC_NUMBER;
        if (flightIndex >= 0 && flightIndex < FlightLog.PATHS.size()) {
            return FlightLog.PATHS.get(flightIndex);
        }
        return topicNumber < HistoryFile.ALL.size()
                ? HistoryFile.ALL.get(topicNumber).getPath()
                : null;
    }

    private void sendCredentials(Link link, long commandId) {
        Keyring current = keyring.get();
        ExpandableArrayBuffer item = new ExpandableArrayBuffer();
        int length = new LoadedCredentialsEncoder()
                .wrapAndApplyHeader(item, 0, new MessageHeaderEncoder())
                .fingerprint(Credential.computeFingerprint(current.listCredentials()))
                .acceptsSharedSecret(Messages.toFlag(current.acceptsSharedSecret()))
                .publicKey(
                        current.findOwnCredential().map(Credential::publicKey).orElse(""))
                .limit();
        sendItem(link, commandId, 0, item, length);
    }

    private static void sendItem(Link link, long commandId, long nextCursor, DirectBuffer item, int length) {
        ExpandableArrayBuffer items = new ExpandableArrayBuffer();
        OperatorReplies.sendPage(link, commandId, nextCursor, items, Messages.putItem(items, 0, item, 0, length));
    }

    static boolean hasLayout(MessageLayout layout, DirectBuffer buffer, int offset, int length) {
        return Messages.getTemplateId(buffer, offset) == layout.getTemplateId()
                && layout.measureMessage(buffer, offset, length) != MessageLayout.MALFORMED;
    }
}
