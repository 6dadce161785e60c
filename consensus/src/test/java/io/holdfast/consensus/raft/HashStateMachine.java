package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.Worker;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Folds the entries into one hash. Its snapshot is a file of several chunks, derived from that hash, and an empty file. */
final class HashStateMachine implements StateMachine {
    private static final int SNAPSHOT_BYTES = 50_001;
    private static final String EMPTY_FILE = STATE_DIRECTORY + "/empty";

    private final int member;
    private final CommitHistory history;
    private final Disk disk;
    private final Worker worker;
    private final RandomGenerator random;
    private final ByteBuffer verifiedContent = ByteBuffer.allocate(SNAPSHOT_BYTES);
    private boolean isLoaded;
    private long appliedIndex;
    private long hash;
    boolean isStuck;

    /** Each snapshot has this many further files, which never change. */
    int sealedFileCount;

    /** A download finds this file in the state directory, with the right length and other content. */
    FileExtent foreignFile;

    /** A snapshot that starts while this is set never ends. */
    boolean holdsSnapshot;

    /** The highest index that may be applied; a test raises it slowly to imitate a saturated member. */
    long maxAppliedIndex = Long.MAX_VALUE;

    HashStateMachine(int member, CommitHistory history, Environment environment) {
        this.member = member;
        this.history = history;
        disk = environment.getDisk();
        worker = environment.createWorker("state");
        random = environment.getRandom();
    }

    @Override
    public boolean applyEntry(long index, long term, long timestampNs, DirectBuffer buffer, int offset, int length) {
        if (!isLoaded || index != appliedIndex + 1) {
            throw new AssertionError("entry " + index + " after " + appliedIndex + ", isLoaded=" + isLoaded);
        }
        if (isStuck || index > maxAppliedIndex || random.nextInt(20) == 0) {
            return false;
        }
        hash = (hash * 31 + term) * 31 + timestampNs;
        for (int i = 0; i < length; i++) {
            hash = hash * 31 + buffer.getByte(offset + i);
        }
        appliedIndex = index;
        history.recordEntry(index, term, timestampNs, hash);
        return true;
    }

    @Override
    public void onRoleChanged(Role role, long term) {
        if (role == Role.LEADER) {
            history.recordLeader(term, member);
        }
    }

    @Override
    public void startSnapshot(long index, Consumer<List<FileExtent>> onDurable) {
        if (holdsSnapshot) {
            return;
        }
        assertThat(index).isEqualTo(appliedIndex);
        String path = STATE_DIRECTORY + "/snapshot-" + index;
        ByteBuffer content = createContent(index, hash);
        List<FileExtent> extents = new ArrayList<>(List.of(new FileExtent(path, SNAPSHOT_BYTES)));
        IntStream.rangeClosed(1, sealedFileCount)
                .forEach(number -> extents.add(new FileExtent(STATE_DIRECTORY + "/sealed-" + number, SNAPSHOT_BYTES)));
        extents.add(new FileExtent(EMPTY_FILE, 0));
        submitTask(
                () -> {
                    try (DiskFile file = disk.openFile(path);
                            DiskFile emptyFile = disk.openFile(EMPTY_FILE)) {
                        file.write(content, 0);
                        file.sync();
                        emptyFile.sync();
                    }
                    for (int number = 1; number < extents.size() - 1; number++) {
                        writeSealedFile(extents.get(number).path(), number);
                    }
                    disk.syncDirectory(STATE_DIRECTORY);
                },
                () -> onDurable.accept(extents));
    }

    @Override
    public void retainSnapshot(List<FileExtent> snapshot) {
        submitTask(() -> deleteOtherFiles(snapshot), () -> {});
    }

    @Override
    public void discardState(Runnable onDiscarded) {
        isLoaded = false;
        submitTask(() -> {}, onDiscarded);
    }

    @Override
    public void loadSnapshot(List<FileExtent> snapshot, Consumer<SnapshotCheck> onLoaded) {
        assertThat(isLoaded).isFalse();
        List<String> paths = snapshot.stream().map(FileExtent::path).toList();
        verifySnapshot(snapshot, paths, check -> {
            if (!check.equals(SnapshotCheck.INTACT)) {
                onLoaded.accept(check);
                return;
            }
            appliedIndex = snapshot.isEmpty() ? 0 : verifiedContent.getLong(0);
            hash = snapshot.isEmpty() ? 0 : verifiedContent.getLong(Long.BYTES);
            submitTask(() -> deleteOtherFiles(snapshot), () -> {
                isLoaded = true;
                onLoaded.accept(check);
            });
        });
    }

    @Override
    public void prepareDownload(List<FileExtent> snapshot, Consumer<List<FileExtent>> onPrepared) {
        List<FileExtent> heldFiles =
                snapshot.stream().filter(extent -> extent.equals(foreignFile)).toList();
        for (FileExtent extent : heldFiles) {
            try (DiskFile file = disk.openFile(extent.path())) {
                file.write(ByteBuffer.allocate((int) extent.length()), 0);
            }
        }
        onPrepared.accept(heldFiles);
    }

    @Override
    public void verifySnapshot(List<FileExtent> snapshot, List<String> paths, Consumer<SnapshotCheck> onVerified) {
        submitTask(() -> {}, () -> onVerified.accept(paths.isEmpty() ? SnapshotCheck.INTACT : checkFiles(paths)));
    }

    /** A byte in the empty file stands for a later format version. */
    private SnapshotCheck checkFiles(List<String> paths) {
        if (!paths.stream().allMatch(disk::hasFile)) {
            return new SnapshotCheck.Damaged("a file of " + paths + " is missing");
        }
        try (DiskFile file = disk.openFile(paths.getFirst());
                DiskFile emptyFile = disk.openFile(paths.getLast())) {
            if (emptyFile.getSize() > 0) {
                return new SnapshotCheck.UnknownVersion(paths.getLast() + " has an unknown version");
            }
            file.read(verifiedContent.clear(), 0);
        } catch (UncheckedIOException e) {
            return new SnapshotCheck.Damaged(e.toString());
        }
        long index = verifiedContent.getLong(0);
        long stateHash = verifiedContent.getLong(Long.BYTES);
        if (!verifiedContent.flip().equals(createContent(index, stateHash))) {
            return new SnapshotCheck.Damaged(paths.getFirst() + " is corrupt");
        }
        for (int number = 1; number < paths.size() - 1; number++) {
            ByteBuffer content = ByteBuffer.allocate(SNAPSHOT_BYTES);
            try (DiskFile file = disk.openFile(paths.get(number))) {
                file.read(content, 0);
            }
            assertThat(content.flip()).as(paths.get(number)).isEqualTo(createContent(number, 0));
        }
        history.checkState(index, stateHash);
        return SnapshotCheck.INTACT;
    }

    private void writeSealedFile(String path, int number) {
        if (!disk.hasFile(path)) {
            try (DiskFile file = disk.openFile(path)) {
                file.write(createContent(number, 0), 0);
                file.sync();
            }
        }
    }

    private void deleteOtherFiles(List<FileExtent> snapshot) {
        for (String name : disk.listFiles(STATE_DIRECTORY)) {
            String path = STATE_DIRECTORY + "/" + name;
            if (snapshot.stream().noneMatch(extent -> extent.path().equals(path))) {
                disk.deleteFile(path);
            }
        }
    }

    private static ByteBuffer createContent(long index, long stateHash) {
        byte[] bytes = new byte[SNAPSHOT_BYTES];
        new SplittableRandom(index ^ stateHash).nextBytes(bytes);
        return ByteBuffer.wrap(bytes).putLong(0, index).putLong(Long.BYTES, stateHash);
    }

    private void submitTask(Runnable work, Runnable continuation) {
        worker.submit(new CallbackTask(work, continuation));
    }
}
