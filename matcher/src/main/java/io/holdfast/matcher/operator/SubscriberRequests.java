package io.holdfast.matcher.operator;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.config.file.SubscribersFile;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReplaceSubscribersDecoder;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;

/** Stores the subscribers that a promotion sends to a learner, whose configuration directory may be read-only. */
final class SubscriberRequests {
    private static final String TEMPORARY_PATH = SubscribersFile.PROMOTED_FILE_NAME + ".tmp";

    private final Disk disk;
    private final Worker worker;

    SubscriberRequests(Environment environment) {
        disk = environment.getDisk();
        worker = environment.createWorker("subscribers");
    }

    void replaceSubscribers(Link link, DirectBuffer buffer, int offset) {
        ReplaceSubscribersDecoder request =
                new ReplaceSubscribersDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        long commandId = request.commandId();
        byte[] content = new byte[request.contentLength()];
        request.getContent(content, 0, content.length);
        worker.submit(new CallbackTask(
                () -> writeFile(content), () -> OperatorReplies.sendResult(link, commandId, CommandOutcome.OK)));
    }

    private void writeFile(byte[] content) {
        try (DiskFile file = disk.openFile(TEMPORARY_PATH)) {
            file.truncate(0);
            file.write(ByteBuffer.wrap(content), 0);
            file.sync();
        }
        disk.renameFile(TEMPORARY_PATH, SubscribersFile.PROMOTED_FILE_NAME);
        disk.syncDirectory("");
    }
}
