package io.holdfast.records;

import io.holdfast.control.operator.ClientOptions;
import io.holdfast.control.operator.OperatorClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects the running cluster or a directory as the source of closed days. */
final class ArchiveOptions {
    @Mixin
    private final ClientOptions clientOptions = new ClientOptions();

    @Option(
            names = "--archive",
            paramLabel = "DIR",
            description = "Read the archive files in this directory, without a cluster.")
    private @Nullable Path directory;

    boolean hasDirectory() {
        return directory != null;
    }

    void useArchive(Consumer<Archive> action) {
        if (directory == null) {
            useClient(client -> action.accept(new ClusterArchive(client)));
        } else {
            action.accept(new DirectoryArchive(directory, this::fetchCatalog));
        }
    }

    void useClient(Consumer<OperatorClient> action) {
        clientOptions.runWithClient((_, client) -> action.accept(client));
    }

    private DayCatalog fetchCatalog() {
        List<DayCatalog> result = new ArrayList<>();
        useClient(client -> result.add(new ClusterArchive(client).fetchListing().toCurrentCatalog()));
        return result.getFirst();
    }
}
