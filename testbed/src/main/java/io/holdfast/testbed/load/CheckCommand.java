package io.holdfast.testbed.load;

import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.RecordingFile;
import io.holdfast.loadgen.report.LoadResult;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code holdfast check}. */
@Command(name = "check", description = "Checks the records that holdfast load saved, merging the shards of one run.")
public final class CheckCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "A file from holdfast load --record.")
    private List<Path> files = new ArrayList<>();

    @Mixin
    private ResultOptions resultOptions = new ResultOptions();

    @Override
    public Integer call() throws IOException {
        try (Arena arena = Arena.ofShared()) {
            ChunkPool pool = ChunkPool.selectStorage(files.stream()
                            .mapToLong(file -> file.toFile().length())
                            .sum())
                    .apply(arena);
            List<Recording> recordings = new ArrayList<>();
            for (Path file : files) {
                recordings.add(RecordingFile.readRecording(file, pool));
            }
            LoadResult result = LoadResult.analyzeRecordings(recordings, resultOptions.toCheckOptions());
            return resultOptions.printResult(result, spec.commandLine().getOut());
        }
    }
}
