package io.holdfast.protocol;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.protocol.sbe.MessageFields;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a decoder stays inside a message of any schema version. The layout is generated from the schema, so
 * a field that is added to the schema cannot invalidate an earlier message.
 */
public final class MessageLayout {
    public static final int MALFORMED = -1;

    private static final Map<String, Integer> MAX_DATA_LENGTHS = Map.of(
            "clOrdId",
            Messages.MAX_CL_ORD_ID_LENGTH,
            "origClOrdId",
            Messages.MAX_CL_ORD_ID_LENGTH,
            "symbol",
            Messages.MAX_SYMBOL_LENGTH,
            "account",
            Messages.MAX_ACCOUNT_LENGTH,
            "attributes",
            Messages.MAX_ATTRIBUTES_LENGTH,
            "request",
            Messages.MAX_REQUEST_LENGTH,
            "body",
            Messages.MAX_REQUEST_LENGTH);

    private record DataField(int sinceVersion, int prefixSize, int maxLength) {}

    private final int templateId;
    private final int sinceVersion;
    private final int[] blockLengthsByVersion = new int[ClusterVersion.LATEST + 1];
    private final DataField[] dataFields;

    public MessageLayout(Class<?> decoderClass) {
        MessageFields fields = MessageFields.BY_DECODER_CLASS.get(decoderClass);
        if (fields == null) {
            throw new IllegalArgumentException("decoderClass " + decoderClass + " is no message of the schema");
        }
        templateId = fields.templateId();
        sinceVersion = fields.sinceVersion();
        for (MessageFields.FixedField field : fields.fixedFields()) {
            for (int version = field.sinceVersion(); version <= ClusterVersion.LATEST; version++) {
                blockLengthsByVersion[version] =
                        Math.max(blockLengthsByVersion[version], field.offset() + field.length());
            }
        }
        dataFields = fields.dataFields().stream()
                .map(field -> new DataField(
                        field.sinceVersion(),
                        field.prefixSize(),
                        MAX_DATA_LENGTHS.getOrDefault(field.name(), Integer.MAX_VALUE)))
                .toArray(DataField[]::new);
    }

    /** Returns the schema version that added the message, or 0. */
    public int getSinceVersion() {
        return sinceVersion;
    }

    public int getTemplateId() {
        return templateId;
    }

    /**
     * Returns the length of the header and the fields that this build knows, or {@link #MALFORMED} if they do not fit
     * in {@code length}, which must cover a header.
     */
    public int measureMessage(DirectBuffer buffer, int offset, int length) {
        int version = Math.min(Messages.getSchemaVersion(buffer, offset), ClusterVersion.LATEST);
        int blockLength = buffer.getChar(offset + MessageHeaderDecoder.blockLengthEncodingOffset(), LITTLE_ENDIAN);
        int position = HEADER_LENGTH + blockLength;
        if (blockLength < blockLengthsByVersion[version] || position > length) {
            return MALFORMED;
        }
        // One check covers all prefixes.
        buffer.boundsCheck(offset, length);
        byte[] array = buffer.byteArray();
        long address = buffer.addressOffset() + offset;
        for (DataField field : dataFields) {
            if (field.sinceVersion() > version) {
                break;
            }
            int remainingLength = length - position - field.prefixSize();
            int dataLength =
                    remainingLength < 0 ? MALFORMED : readLength(array, address + position, field.prefixSize());
            if (dataLength < 0 || dataLength > Math.min(remainingLength, field.maxLength())) {
                return MALFORMED;
            }
            position += field.prefixSize() + dataLength;
        }
        return position;
    }

    /**
     * Writes where the header, the fixed fields and each data field end, relative to the start of {@code message}, which must be well
     * formed and of the latest version. Returns the number of entries.
     */
    int findPartEnds(DirectBuffer message, int[] partEnds) {
        partEnds[0] = HEADER_LENGTH;
        partEnds[1] = HEADER_LENGTH + message.getChar(MessageHeaderDecoder.blockLengthEncodingOffset(), LITTLE_ENDIAN);
        for (int index = 0; index < dataFields.length; index++) {
            int prefixSize = dataFields[index].prefixSize();
            int dataLength = readLength(message.byteArray(), message.addressOffset() + partEnds[index + 1], prefixSize);
            partEnds[index + 2] = partEnds[index + 1] + prefixSize + dataLength;
        }
        return 2 + dataFields.length;
    }

    private static int readLength(byte @Nullable [] array, long address, int prefixSize) {

        if (prefixSize == Byte.BYTES) {
            return Byte.toUnsignedInt(UnsafeApi.getByte(array, address));
        }
        return prefixSize == Character.BYTES ? UnsafeApi.getChar(array, address) : UnsafeApi.getInt(array, address);
    }
}
