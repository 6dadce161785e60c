package io.holdfast.engine.matching.table;

import static io.holdfast.protocol.AttributeFormat.ENTRY_HEADER_LENGTH;

import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.ClusterVersion;

/**
 * Combines a request's attributes with its order's. The request's routing fields replace all of the order's, and each of
 * its regulatory fields replaces the one with the same tag.
 */
public final class AttributeMerger {
    private static final byte[] TRUNCATION_ENTRY = {AttributeFormat.TRUNCATION_TAG, 0, 0};
    private static final byte[] REQUESTER_ROUTING_ENTRY = {AttributeFormat.REQUESTER_ROUTING_TAG, 0, 0};

    private final Attributes merged = new Attributes();
    private final ActiveVersion version;
    private boolean isComplete;
    private int omittedTag;

    public AttributeMerger(ActiveVersion version) {
        this.version = version;
    }

    /** Tells whether an order may have the regulatory fields of {@link #mergeAttributes}. */
    public boolean fitsRegulatoryLimit(Attributes request, Attributes order) {
        int requestStart = request.findEntry(AttributeFormat.SEPARATOR_TAG, 0);
        int regulatoryLength = request.length - requestStart;
        for (int position = order.findEntry(AttributeFormat.SEPARATOR_TAG, 0);
                position < order.length;
                position = order.findEntryEnd(position)) {
            if (request.findEntry(order.getTag(position), requestStart) == request.length) {
                regulatoryLength += order.findEntryEnd(position) - position;
            }
        }
        return regulatoryLength <= AttributeFormat.MAX_REGULATORY_LENGTH;
    }

    /** The result is valid until the next call. It omits the regulatory fields that do not fit. */
    public Attributes mergeAttributes(Attributes request, Attributes order) {
        isComplete = true;
        if (request.isEmpty() || order.isEmpty()) {
            return request.isEmpty() ? order : request;
        }
        // This is the acknowledgement of each new order.
        if (request.hasSameValue(order) && version.isAtLeast(ClusterVersion.V5)) {
            return request;
        }
        int requestStart = request.findEntry(AttributeFormat.SEPARATOR_TAG, 0);
        int orderStart = order.findEntry(AttributeFormat.SEPARATOR_TAG, 0);
        merged.clear();
        appendBytes(requestStart == 0 ? order : request, 0, requestStart == 0 ? orderStart : requestStart);
        for (int position = requestStart; position < request.length; position = request.findEntryEnd(position)) {
            appendRegulatoryEntry(request, position);
        }
        for (int position = orderStart; position < order.length; position = order.findEntryEnd(position)) {
            if (request.findEntry(order.getTag(position), requestStart) == request.length) {
                appendRegulatoryEntry(order, position);
            }
        }
        if (!isComplete && merged.length <= getRegulatoryEnd()) {
            System.arraycopy(TRUNCATION_ENTRY, 0, merged.field, merged.getFieldLength(), TRUNCATION_ENTRY.length);
            merged.length += TRUNCATION_ENTRY.length;
        }
        merged.completeField();
        return merged;
    }

    /** Like {@link #mergeAttributes}, for the answer to a drop copy, which must get no routing fields but those of its request. */
    public Attributes mergeDropCopyAttributes(Attributes request, Attributes order) {
        Attributes answer = mergeAttributes(request, order);
        int length = answer.length;
        if (request.findEntry(AttributeFormat.SEPARATOR_TAG, 0) == 0 || length > getRegulatoryEnd()) {
            return answer;
        }
        System.arraycopy(
                answer.field,
                Attributes.LENGTH_SIZE,
                merged.field,
                Attributes.LENGTH_SIZE + ENTRY_HEADER_LENGTH,
                length);
        System.arraycopy(REQUESTER_ROUTING_ENTRY, 0, merged.field, Attributes.LENGTH_SIZE, ENTRY_HEADER_LENGTH);
        merged.length = ENTRY_HEADER_LENGTH + length;
        merged.completeField();
        return merged;
    }

    /** Leaves room for the truncation entry. */
    private int getRegulatoryEnd() {
        return AttributeFormat.getMaxLength(version.getVersion()) - ENTRY_HEADER_LENGTH;
    }

    private void appendRegulatoryEntry(Attributes source, int start) {
        int end = source.findEntryEnd(start);
        int tag = source.getTag(start);
        boolean isWholeFieldRequired = version.isAtLeast(ClusterVersion.V4);
        if (tag == AttributeFormat.TRUNCATION_TAG
                || (isWholeFieldRequired && !isComplete && tag == omittedTag)
                || merged.length + (isWholeFieldRequired ? findFieldEnd(source, start) : end) - start
                        > getRegulatoryEnd()) {
            isComplete = false;
            omittedTag = tag;
        } else {
            appendBytes(source, start, end);
        }
    }

    private void appendBytes(Attributes source, int start, int end) {
        System.arraycopy(
                source.field, Attributes.LENGTH_SIZE + start, merged.field, merged.getFieldLength(), end - start);
        merged.length += end - start;
    }

    /** Parties take consecutive entries with one tag, which can end inside a party. */
    private static int findFieldEnd(Attributes attributes, int start) {
        int end = start;
        while (end < attributes.length && attributes.getTag(end) == attributes.getTag(start)) {
            end = attributes.findEntryEnd(end);
        }
        return end;
    }
}
