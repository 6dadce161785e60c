package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.ManifestDecoder;
import io.holdfast.consensus.sbe.ManifestEncoder;
import io.holdfast.consensus.sbe.MessageHeaderDecoder;
import io.holdfast.consensus.sbe.MessageHeaderEncoder;
import io.holdfast.platform.FileExtent;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The files that hold the state machine's state after the entry {@code index}. */
public record Snapshot(long index, long term, long timestampNs, List<FileExtent> extents) {
    public static final Snapshot EMPTY = new Snapshot(0, 0, 0, List.of());

    public Snapshot {
        extents = List.copyOf(extents);
    }

    public long getByteCount() {
        long byteCount = 0;
        for (FileExtent extent : extents) {
            byteCount += extent.length();
        }
        return byteCount;
    }

    /** Writes a Manifest message and returns its length. */
    public int encode(MutableDirectBuffer buffer, int offset) {
        ManifestEncoder encoder = new ManifestEncoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderEncoder());
        ManifestEncoder.ExtentsEncoder group =
                encoder.index(index).term(term).timestampNs(timestampNs).extentsCount(extents.size());
        for (FileExtent extent : extents) {
            group.next().length(extent.length()).path(extent.path());
        }
        return encoder.limit() - offset;
    }

    /** Reads a Manifest message. Throws an unchecked exception if it is malformed. */
    public static Snapshot decode(DirectBuffer buffer, int offset) {
        ManifestDecoder decoder = new ManifestDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        List<FileExtent> extents = new ArrayList<>();
        for (ManifestDecoder.ExtentsDecoder extent : decoder.extents()) {
            long length = extent.length();
            extents.add(new FileExtent(extent.path(), length));
        }
        return new Snapshot(decoder.index(), decoder.term(), decoder.timestampNs(), extents);
    }
}
