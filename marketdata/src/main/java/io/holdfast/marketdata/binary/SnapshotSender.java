package io.holdfast.marketdata.binary;

import io.holdfast.marketdata.builder.BookSnapshot;
import io.holdfast.marketdata.port.CloseReason;
import io.holdfast.marketdata.port.SubscriberSocket;
import io.holdfast.marketdata.wire.SoupPackets;
import io.holdfast.platform.Worker;
import org.agrona.ExpandableArrayBuffer;

/** Sends one snapshot in chunks. A worker encodes them, because each order costs a cache miss that would delay the live feed. */
final class SnapshotSender implements Worker.Task {
    private static final int ITEMS_PER_CHUNK = 4096;

    private final SubscriberSocket socket;
    private final Worker worker;
    private final BookSnapshot.Cursor cursor;
    private final ExpandableArrayBuffer chunk = new ExpandableArrayBuffer();
    private int chunkLength;
    private int sentLength;
    private boolean isLastChunk;
    private boolean isEncoding;

    SnapshotSender(BookSnapshot snapshot, SubscriberSocket socket, Worker worker) {
        this.socket = socket;
        this.worker = worker;
        cursor = snapshot.createCursor(
                (message, length) -> chunkLength += SoupPackets.putSequencedData(chunk, chunkLength, message, length));
    }

    BookSnapshot getSnapshot() {
        return cursor.getSnapshot();
    }

    /** Returns false while it waits for the worker or the socket. */
    boolean sendChunk() {
        if (isEncoding || !socket.isOpen() || !socket.isDrained()) {
            return false;
        }
        if (sentLength < chunkLength) {
            sentLength += socket.writeBytes(chunk, sentLength, chunkLength - sentLength);
        } else if (isLastChunk) {
            socket.queueOutput(SoupPackets.encodePacket(SoupPackets.END_OF_SESSION, ""));
            socket.closeAfterOutput(CloseReason.SNAPSHOT_SENT);
        } else {
            chunkLength = 0;
            sentLength = 0;
            isEncoding = true;
            worker.submit(this);
        }
        return true;
    }

    @Override
    public void run() {
        isLastChunk = cursor.encodeItems(ITEMS_PER_CHUNK);
    }

    @Override
    public void onComplete() {
        isEncoding = false;
    }
}
