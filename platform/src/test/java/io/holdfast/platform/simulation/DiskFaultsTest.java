package io.holdfast.platform.simulation;

import static io.holdfast.platform.DiskFile.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

final class DiskFaultsTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final Simulator simulator = new Simulator(1);
    private final List<String> events = new ArrayList<>();
    private Environment environment;
    private final SimulatedNode node = simulator.addNode("node", newEnvironment -> {
        environment = newEnvironment;
        return _ -> 0;
    });
    private final SimulatedDisk disk = node.getDisk();
    private final DiskFile file = disk.openFile("log/file");

    @Test
    void hangsOnlyTheSelectedOperationUntilItsRelease() {
        startHungTask();
        environment.createWorker("reader").submit(new CallbackTask(() -> readBlock(file, 0), () -> events.add("read")));
        simulator.runFor(SECOND_NS);
        assertThat(events).containsExactly("written", "read");
        disk.getFaults().releaseOperations();
        simulator.runFor(SECOND_NS);
        assertThat(events).containsExactly("written", "read", "synced", "completed");
    }

    @Test
    void neverContinuesTheHungTaskOfAKilledProcess() {
        startHungTask();
        node.kill();
        disk.getFaults().releaseOperations();
        simulator.runFor(SECOND_NS);
        assertThat(events).containsExactly("written");
    }

    @Test
    void failsTheGivenNumberOfSelectedOperations() {
        writeBlock(0, 1);
        disk.getFaults().failOperations(1, "log/", DiskOperation.READ);
        readBlock(disk.openFile("other"), 0);
        assertIoError(() -> readBlock(file, 0));
        assertThat(readBlock(file, 0)).isEqualTo(1);
    }

    @Test
    void keepsABadBlockUntilAllOfItIsRewritten() {
        writeBlock(0, 1);
        writeBlock(1, 1);
        disk.markBadBlock("log/file", BLOCK_SIZE + 7);
        assertThat(readBlock(file, 0)).isEqualTo(1);
        assertIoError(() -> file.write(ByteBuffer.allocate(1), BLOCK_SIZE));
        assertIoError(() -> readBlock(file, 1));
        writeBlock(1, 2);
        assertThat(readBlock(file, 1)).isEqualTo(2);
    }

    @Test
    void keepsTheDataOfAFailedSyncOnlyInThePageCache() {
        int blockCount = 32;
        disk.syncDirectory("log");
        for (int i = 0; i < blockCount; i++) {
            writeBlock(i, 1);
        }
        disk.getFaults().failOperations(1, "", DiskOperation.SYNC);
        assertIoError(file::sync);
        file.sync();
        assertThat(sumBlocks(disk.openFile("log/file"))).isEqualTo(blockCount);
        int deviceSum = sumBlocks(disk.openDirectFile("log/file"));
        disk.losePower();
        assertThat(sumBlocks(disk.openFile("log/file"))).isEqualTo(deviceSum).isLessThan(blockCount);
    }

    @Test
    void keepsDamageAcrossAPowerLoss() {
        writeBlock(0, 1);
        writeBlock(1, 1);
        disk.syncDirectory("log");
        disk.openFile("state/image").close();
        disk.truncateFile("log/file", BLOCK_SIZE);
        disk.flipBit("log/file", 0, 2);
        disk.removeFiles("state/");
        disk.losePower();
        assertThat(disk.listAllFiles()).containsExactly("log/file");
        assertThat(sumBlocks(disk.openFile("log/file"))).isEqualTo(5);
    }

    @Test
    void refusesWritesBeyondTheCapacity() {
        disk.setCapacityBytes(BLOCK_SIZE + 10);
        writeBlock(0, 1);
        assertThat(disk.getUsableBytes()).isEqualTo(10);
        assertThatThrownBy(() -> writeBlock(1, 1)).hasMessageContaining("No space left on device");
    }

    private void startHungTask() {
        node.start();
        disk.getFaults().hangOperations("log/", DiskOperation.SYNC);
        Runnable work = () -> {
            writeBlock(0, 1);
            events.add("written");
            file.sync();
            events.add("synced");
        };
        environment.createWorker("writer").submit(new CallbackTask(work, () -> events.add("completed")));
        simulator.runFor(SECOND_NS);
    }

    private void writeBlock(long blockIndex, int firstByte) {
        file.write(ByteBuffer.allocate(BLOCK_SIZE).put(0, (byte) firstByte), blockIndex * BLOCK_SIZE);
    }

    private static int readBlock(DiskFile source, long blockIndex) {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_SIZE);
        source.read(block, blockIndex * BLOCK_SIZE);
        return block.get(0);
    }

    private static int sumBlocks(DiskFile source) {
        int sum = 0;
        for (long i = 0; i < source.getSize() / BLOCK_SIZE; i++) {
            sum += readBlock(source, i);
        }
        return sum;
    }

    private static void assertIoError(ThrowingCallable operation) {
        assertThatThrownBy(operation).hasMessageContaining("log/file: Input/output error");
    }
}
