package io.holdfast.gateway.cluster;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.Deadlines;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link CommitWitness} complete across a clean stop, or a restart during an outage. The empty file {@code
 * witness-TERM-INDEX} exists only while no process of this gateway has accepted a later commit.
 */
final class WitnessFile {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
    private static final Pattern NAME_PATTERN = Pattern.compile("witness-(\\d{1,18})-(\\d{1,18})");

    /** A longer gap between two iterations is a pause of this process, which says nothing about the cluster. */
    private static final long MAX_POLL_GAP_NS = 250_000_000L;

    private static final long DELETION_RETRY_DELAY_NS = 100_000_000L;

    /** After 5 s the gateway stops, so that its brokers use their backup address. */
    private static final int MAX_DELETION_ATTEMPT_COUNT = 50;

    private final Environment environment;
    private final CommitWitness witness;
    private final Disk disk;
    private final Worker worker;
    private @Nullable String path;
    private boolean isCreating;
    private boolean isDeleting;
    private boolean isFinal;
    private long advancedNs;
    private long polledNs;
    private long nextDeletionNs;
    private int failedDeletionCount;

    /** Belongs to the worker. A file that could not be created needs no deletion, which would fail too. */
    private boolean hasOpenFailed;

    /** Restores {@code witness} from the file, if there is one. It blocks. */
    WitnessFile(CommitWitness witness, Environment environment) {
        this.witness = witness;
        this.environment = environment;
        disk = environment.getDisk();
        worker = environment.createWorker("witness-file");
        advancedNs = environment.getClock().getNanoTime();
        polledNs = advancedNs;
        nextDeletionNs = advancedNs;
        // The previous process may have died between a deletion and its directory sync.
        disk.syncDirectory("");
        for (String name : disk.listFiles("")) {
            Matcher match = NAME_PATTERN.matcher(name);
            if (match.matches()) {
                path = name;
                witness.acceptCommit(Long.parseLong(match.group(1)), Long.parseLong(match.group(2)));
                witness.markComplete();
            }
        }
    }

    /** {@code outageNs} is for how long the gateway has had no leader, or no answer from it. */
    void createIfDue(long outageNs, long nowNs) {
        if (nowNs - polledNs > MAX_POLL_GAP_NS) {
            advancedNs = nowNs;
        }
        polledNs = nowNs;
        if (Math.min(outageNs, nowNs - advancedNs) >= Deadlines.OUTAGE_PREPARATION_NS) {
            createIfComplete();
        }
    }

    /** Creates the file for good, so that this process accepts no later commit. Returns whether that has ended. */
    boolean createFinalFile() {
        isFinal = true;
        createIfComplete();
        return !isCreating && !isDeleting;
    }

    /** Returns false while the message that names this commit must wait for the file's deletion. */
    boolean prepareForCommit(long term, long index, long nowNs) {
        if (!witness.isAdvancedBy(term, index)) {
            return true;
        }
        if (isFinal) {
            return false;
        }
        advancedNs = nowNs;
        String oldPath = path;
        if (oldPath != null && !isDeleting && nowNs - nextDeletionNs >= 0) {
            isDeleting = true;
            worker.submit(new ResultTask<>(
                    () -> tryDeleteFile(oldPath),
                    failure -> failure.ifPresentOrElse(this::onDeletionFailed, this::onDeleted)));
        }
        return oldPath == null;
    }

    private void createIfComplete() {
        if (path == null && witness.isComplete()) {
            String newPath = "witness-" + witness.getTerm() + "-" + witness.getIndex();
            path = newPath;
            isCreating = true;
            worker.submit(new CallbackTask(() -> createFile(newPath), () -> isCreating = false));
        }
    }

    private void createFile(String newPath) {
        try {
            hasOpenFailed = true;
            DiskFile file = disk.openFile(newPath);
            hasOpenFailed = false;
            file.close();
            disk.syncDirectory("");
        } catch (UncheckedIOException e) {
            LOG.warn(
                    "{} was not created, so this gateway will be no witness after a restart: {}",
                    newPath,
                    e.toString());
        }
    }

    private void deleteFile(String oldPath) {
        if (!hasOpenFailed) {
            disk.deleteFile(oldPath);
            disk.syncDirectory("");
        }
    }

    private Optional<UncheckedIOException> tryDeleteFile(String oldPath) {
        try {
            deleteFile(oldPath);
            return Optional.empty();
        } catch (UncheckedIOException e) {
            return Optional.of(e);
        }
    }

    private void onDeletionFailed(UncheckedIOException failure) {
        isDeleting = false;
        nextDeletionNs = environment.getClock().getNanoTime() + DELETION_RETRY_DELAY_NS;
        if (++failedDeletionCount == MAX_DELETION_ATTEMPT_COUNT) {
            environment.stopNode(path + " cannot be deleted: " + failure.getMessage());
        }
    }

    private void onDeleted() {
        failedDeletionCount = 0;
        path = null;
        isDeleting = false;
    }
}
