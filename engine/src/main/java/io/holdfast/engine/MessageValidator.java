package io.holdfast.engine;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;
import static io.holdfast.protocol.Messages.MAX_ACCOUNT_LENGTH;
import static io.holdfast.protocol.Messages.MAX_CL_ORD_ID_LENGTH;
import static io.holdfast.protocol.Messages.MAX_REQUEST_LENGTH;
import static io.holdfast.protocol.Messages.MAX_SYMBOL_LENGTH;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CancelFirmOrdersDecoder;
import io.holdfast.protocol.sbe.ClientLostDecoder;
import io.holdfast.protocol.sbe.CloseDayDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.DefineVenueDecoder;
import io.holdfast.protocol.sbe.JournalMarkDecoder;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.NoOperationDecoder;
import io.holdfast.protocol.sbe.OperatorCommandDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RegisterClientDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import io.holdfast.protocol.sbe.SetSequenceNumbersDecoder;
import io.holdfast.protocol.sbe.TickDecoder;
import io.holdfast.protocol.sbe.VerifyChecksumDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Checks the structure of commands and requests, so that no decoder reads outside its message. */
final class MessageValidator {
    static final int MALFORMED = -1;
    private static final int ANY_TEXT = 255;
    private static final int NO_PAYLOAD = -1;

    private static final @Nullable Layout[] LAYOUTS = new Layout[VerifyChecksumDecoder.TEMPLATE_ID + 1];

    static {
        addLayout(
                OrderRequestDecoder.TEMPLATE_ID,
                OrderRequestDecoder.BLOCK_LENGTH,
                NO_PAYLOAD,
                MAX_CL_ORD_ID_LENGTH,
                MAX_CL_ORD_ID_LENGTH,
                MAX_SYMBOL_LENGTH,
                MAX_ACCOUNT_LENGTH);
        addLayout(LogonDecoder.TEMPLATE_ID, LogonDecoder.BLOCK_LENGTH, NO_PAYLOAD);
        addLayout(SequenceRecordDecoder.TEMPLATE_ID, SequenceRecordDecoder.BLOCK_LENGTH, MAX_REQUEST_LENGTH);
        addLayout(JournalMarkDecoder.TEMPLATE_ID, JournalMarkDecoder.BLOCK_LENGTH, NO_PAYLOAD);
        addLayout(NoOperationDecoder.TEMPLATE_ID, NoOperationDecoder.BLOCK_LENGTH, NO_PAYLOAD);
        addLayout(RequestBatchDecoder.TEMPLATE_ID, RequestBatchDecoder.BLOCK_LENGTH, Integer.MAX_VALUE);
        addLayout(RegisterClientDecoder.TEMPLATE_ID, RegisterClientDecoder.BLOCK_LENGTH, NO_PAYLOAD);
        addLayout(ClientLostDecoder.TEMPLATE_ID, ClientLostDecoder.BLOCK_LENGTH, NO_PAYLOAD);
        addLayout(TickDecoder.TEMPLATE_ID, TickDecoder.BLOCK_LENGTH, NO_PAYLOAD);
        addLayout(
                DefineSessionDecoder.TEMPLATE_ID,
                DefineSessionDecoder.BLOCK_LENGTH,
                NO_PAYLOAD,
                ANY_TEXT,
                ANY_TEXT,
                ANY_TEXT,
                ANY_TEXT,
                ANY_TEXT);
        addLayout(
                DefineInstrumentDecoder.TEMPLATE_ID,
                DefineInstrumentDecoder.BLOCK_LENGTH,
                NO_PAYLOAD,
                MAX_SYMBOL_LENGTH);
        addLayout(DefineVenueDecoder.TEMPLATE_ID, DefineVenueDecoder.BLOCK_LENGTH, NO_PAYLOAD);
        addLayout(CloseDayDecoder.TEMPLATE_ID, CloseDayDecoder.BLOCK_LENGTH, NO_PAYLOAD);
        addLayout(CancelFirmOrdersDecoder.TEMPLATE_ID, CancelFirmOrdersDecoder.BLOCK_LENGTH, NO_PAYLOAD, ANY_TEXT);
        addLayout(SetSequenceNumbersDecoder.TEMPLATE_ID, SetSequenceNumbersDecoder.BLOCK_LENGTH, NO_PAYLOAD);
        addLayout(OperatorCommandDecoder.TEMPLATE_ID, OperatorCommandDecoder.BLOCK_LENGTH, Integer.MAX_VALUE);
        addLayout(VerifyChecksumDecoder.TEMPLATE_ID, VerifyChecksumDecoder.BLOCK_LENGTH, NO_PAYLOAD);
    }

    private MessageValidator() {}

    /** Returns the length in the prefix at {@code offset}, or {@link #MALFORMED} if the item passes {@code end}. */
    static int getItemLength(DirectBuffer buffer, int offset, int end) {
        if (end - offset < LENGTH_PREFIX_SIZE) {
            return MALFORMED;
        }
        int length = buffer.getInt(offset);
        return length >= 0 && length <= end - offset - LENGTH_PREFIX_SIZE ? length : MALFORMED;
    }

    /** Returns the template ID of a well-formed command or request, else {@link #MALFORMED}. */
    static int getValidTemplateId(DirectBuffer buffer, int offset, int length) {
        if (length < HEADER_LENGTH
                || buffer.getChar(offset + MessageHeaderDecoder.schemaIdEncodingOffset())
                        != MessageHeaderDecoder.SCHEMA_ID) {
            return MALFORMED;
        }
        int templateId = Messages.getTemplateId(buffer, offset);
        Layout layout = templateId < LAYOUTS.length ? LAYOUTS[templateId] : null;
        return layout != null && layout.isMatch(buffer, offset, offset + length) ? templateId : MALFORMED;
    }

    private static void addLayout(int templateId, int blockLength, int maxPayloadLength, int... maxTextLengths) {
        LAYOUTS[templateId] = new Layout(blockLength, maxPayloadLength, maxTextLengths);
    }

    /** A fixed block, then Text fields, then at most one Payload. */
    private static final class Layout {
        private final int minBlockLength;
        private final int maxPayloadLength;
        private final int[] maxTextLengths;

        Layout(int minBlockLength, int maxPayloadLength, int[] maxTextLengths) {
            this.minBlockLength = minBlockLength;
            this.maxPayloadLength = maxPayloadLength;
            this.maxTextLengths = maxTextLengths;
        }

        boolean isMatch(DirectBuffer buffer, int offset, int end) {
            int blockLength = buffer.getChar(offset + MessageHeaderDecoder.blockLengthEncodingOffset());
            int position = offset + HEADER_LENGTH + blockLength;
            for (int maxTextLength : maxTextLengths) {
                int textLength = position < end ? Byte.toUnsignedInt(buffer.getByte(position)) : Integer.MAX_VALUE;
                if (textLength > maxTextLength) {
                    return false;
                }
                position += 1 + textLength;
            }
            if (blockLength < minBlockLength || position > end) {
                return false;
            }
            if (maxPayloadLength == NO_PAYLOAD) {
                return true;
            }
            int payloadLength = getItemLength(buffer, position, end);
            return payloadLength != MALFORMED && payloadLength <= maxPayloadLength;
        }
    }
}
