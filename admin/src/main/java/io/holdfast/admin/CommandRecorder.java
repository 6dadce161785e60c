package io.holdfast.admin;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.MessageFields;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OperatorCommandDecoder;
import io.holdfast.protocol.sbe.StageDefinitionsDecoder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Records who ran which operator command. It prints any message of the schema, so a new command needs no code here. */
public final class CommandRecorder {
    private static final Pattern DECODER_TEXT_PATTERN = Pattern.compile("(?s)\\[(\\w+)]\\(.*?\\):(.*)");
    /** Secrets, and values that mean nothing to a reader. */
    private static final Pattern OMITTED_FIELD_PATTERN =
            Pattern.compile("(?<=^|\\|)(commandId|changeSetId|fileFingerprint|passwordHash)=[^|]*\\|?");

    private final History history;

    public CommandRecorder(History history) {
        this.history = history;
    }

    /** Records an applied OperatorCommand. Every replica and every replay writes the same line, which readers merge. */
    public void recordAppliedCommand(
            long timestampNs, DirectBuffer buffer, int offset, CommandOutcome outcome, String change) {
        OperatorCommandDecoder command =
                new OperatorCommandDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        int payloadOffset = command.limit() + OperatorCommandDecoder.payloadHeaderLength();
        if (Messages.getTemplateId(buffer, payloadOffset) != StageDefinitionsDecoder.TEMPLATE_ID) {
            String name = command.operatorName();
            HistoryEvent event = HistoryEvent.ofEpochNanos(timestampNs)
                    .addField("operator", name.isEmpty() ? Credential.SHARED_SECRET.name() : name)
                    .addField("target", "cluster")
                    .addField("outcome", outcome)
                    .addField("id", command.commandId());
            if (!change.isEmpty()) {
                event.addField("change", change);
            }
            recordMessage(event, buffer, payloadOffset, command.payloadLength());
        }
    }

    /** Records a command that only {@code node} executes. */
    void recordNodeCommand(long timeNs, String operatorName, NodeId node, DirectBuffer buffer, int offset, int length) {
        recordMessage(
                HistoryEvent.ofEpochNanos(timeNs)
                        .addField("operator", operatorName)
                        .addField("target", node),
                buffer,
                offset,
                length);
    }

    private void recordMessage(HistoryEvent event, DirectBuffer buffer, int offset, int length) {
        byte[] message = new byte[length];
        buffer.getBytes(offset, message);
        history.recordEvent(
                History.Topic.COMMANDS, () -> event.addField("command", formatMessage(new UnsafeBuffer(message))));
    }

    private static String formatMessage(DirectBuffer message) {
        int templateId = Messages.getTemplateId(message, 0);
        return MessageFields.BY_DECODER_CLASS.entrySet().stream()
                .filter(entry -> entry.getValue().templateId() == templateId)
                .filter(entry -> new MessageLayout(entry.getKey()).measureMessage(message, 0, message.capacity())
                        != MessageLayout.MALFORMED)
                .map(entry -> DECODER_TEXT_PATTERN.matcher(decodeMessage(entry.getKey(), message)))
                .filter(Matcher::matches)
                .map(text -> (text.group(1) + " "
                                + OMITTED_FIELD_PATTERN
                                        .matcher(text.group(2))
                                        .replaceAll("")
                                        .replace('|', ' '))
                        .strip())
                .findFirst()
                .orElse("template " + templateId);
    }

    /** The generated decoders share no interface. Returns no text for a message with an unknown enum value. */
    private static String decodeMessage(Class<?> decoderClass, DirectBuffer message) {
        try {
            return String.valueOf(decoderClass
                    .getMethod("wrapAndApplyHeader", DirectBuffer.class, int.class, MessageHeaderDecoder.class)
                    .invoke(decoderClass.getConstructor().newInstance(), message, 0, new MessageHeaderDecoder()));
        } catch (ReflectiveOperationException | IllegalArgumentException e) {
            return "";
        }
    }
}
