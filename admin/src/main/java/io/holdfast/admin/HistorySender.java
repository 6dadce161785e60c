package io.holdfast.admin;

import io.holdfast.platform.Clock;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HistoryLinesEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.agrona.ExpandableArrayBuffer;

/** Sends all of a node's history files over one link, and then every new line. One page is unanswered at a time. */
final class HistorySender {
    /** Gathers the lines of an incident, and keeps the copies' fsync away from a new leader's first commits. */
    private static final long PASS_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A stalled matcher drops messages, and one with a failing disk does not answer. */
    private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long NEVER = Long.MAX_VALUE;

    private final History history;
    private final Clock clock;
    private final Link link;
    private final long[] positions = new long[HistoryFile.ALL.size()];
    private int fileIndex;
    private long pageNumber;
    private int pageLength;
    private boolean isAnswerExpected;
    private long passChangeCount;
    private long nextReadNs = Long.MIN_VALUE;

    HistorySender(History history, Clock clock, Link link) {
        this.history = history;
        this.clock = clock;
        this.link = link;
        passChangeCount = history.getChangeCount();
    }

    void pollTimer(long nowNs) {
        if (fileIndex > positions.length && passChangeCount != history.getChangeCount()) {
            passChangeCount = history.getChangeCount();
            fileIndex = 0;
            nextReadNs = nowNs + PASS_DELAY_NS;
        }
        if (nowNs >= nextReadNs) {
            continuePass();
        }
    }

    /** Tells whether the peer has stored all that the files have. */
    boolean isCaughtUp() {
        return fileIndex > positions.length && passChangeCount == history.getChangeCount();
    }

    void onPageStored(long storedPageNumber) {
        if (isAnswerExpected && storedPageNumber == pageNumber) {
            if (fileIndex == positions.length) {
                fileIndex++;
            } else {
                positions[fileIndex] += pageLength;
            }
            continuePass();
        }
    }

    /** After the last file comes an empty page that ends the pass. */
    private void continuePass() {
        nextReadNs = NEVER;
        isAnswerExpected = false;
        if (fileIndex < positions.length) {
            history.readForward(HistoryFile.ALL.get(fileIndex), positions[fileIndex], this::onRead);
        } else if (fileIndex == positions.length) {
            sendPage(History.Topic.COMMANDS, new byte[0]);
        }
    }

    private void onRead(Optional<byte[]> text) {
        if (text.isEmpty()) {
            nextReadNs = clock.getNanoTime() + RETRY_DELAY_NS;
        } else if (text.get().length > 0) {
            sendPage(HistoryFile.ALL.get(fileIndex).topic(), text.get());
        } else {
            fileIndex++;
            continuePass();
        }
    }

    private void sendPage(History.Topic topic, byte[] text) {
        pageLength = text.length;
        nextReadNs = clock.getNanoTime() + RETRY_DELAY_NS;
        HistoryLinesEncoder page = new HistoryLinesEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .pageNumber(++pageNumber)
                .topic(topic.getOwnFile().getNumber())
                .last(Messages.toFlag(text.length == 0))
                .putText(text, 0, text.length);
        isAnswerExpected = link.offer(page.buffer(), 0, page.limit());
    }
}
