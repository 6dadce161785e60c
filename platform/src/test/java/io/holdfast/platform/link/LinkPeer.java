package io.holdfast.platform.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.Agent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A node that sends queued messages over its latest link and records what its handler gets. */
final class LinkPeer implements Agent, LinkHandler {
    final LinkTransport transport;
    final Queue<byte[]> unsentMessages = new ArrayDeque<>();
    final List<byte[]> receivedMessages = new ArrayList<>();
    final List<String> events = new ArrayList<>();
    Link link;
    boolean isConsuming = true;

    LinkPeer(LinkTransport transport) {
        this.transport = transport;
    }

    boolean hasOpenLink() {
        return link != null && link.isOpen();
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs);
        while (link != null && !unsentMessages.isEmpty() && offerMessage(unsentMessages.peek())) {
            unsentMessages.remove();
            workCount++;
        }
        transport.flushLinks();
        return workCount;
    }

    @Override
    public void onLinkOpened(Link openedLink) {
        link = openedLink;
        events.add("opened " + openedLink.getPeer());
    }

    @Override
    public boolean onMessage(Link source, DirectBuffer buffer, int offset, int length) {
        assertThat(source.isOpen()).isTrue();
        if (isConsuming) {
            byte[] message = new byte[length];
            buffer.getBytes(offset, message);
            receivedMessages.add(message);
        }
        return isConsuming;
    }

    @Override
    public void onLinkClosed(Link closedLink, String reason) {
        events.add("closed " + closedLink.getPeer() + ": " + reason);
    }

    /** Uses both {@code offer} methods. */
    private boolean offerMessage(byte[] message) {
        UnsafeBuffer buffer = new UnsafeBuffer(message);
        int headerLength = message.length / 3;
        return message.length % 2 == 0
                ? link.offer(buffer, 0, message.length)
                : link.offer(buffer, 0, headerLength, buffer, headerLength, message.length - headerLength);
    }
}
