package io.holdfast.records;

import io.holdfast.control.NodeNames;
import io.holdfast.control.operator.ClientOptions;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.platform.NodeId;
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

    @Option(
            names = "--learner",
            paramLabel = "LEARNER",
            description = "Read the archive of this learner, not of the matchers.")
    private @Nullable String learnerName;

    boolean hasLearner() {
        return learnerName != null;
    }

    boolean hasDirectory() {
        return directory != null;
    }

    void useArchive(Consumer<Archive> action) {
        if (directory == null) {
            clientOptions.runWithClient((file, client) -> action.accept(new ClusterArchive(
                    client,
                    learnerName == null
                            ? null
                            : NodeNames.parseNode(file.config(), NodeId.Kind.LEARNER, learnerName))));
        } else if (hasLearner()) {
            throw new IllegalArgumentException("--archive and --learner exclude each other");
        } else {
            action.accept(new DirectoryArchive(directory, this::fetchCatalog));
        }
    }

    void useClient(Consumer<OperatorClient> action) {
        clientOptions.runWithClient((_, client) -> action.accept(client));
    }

    private DayCatalog fetchCatalog() {
        List<DayCatalog> result = new ArrayList<>();
        useClient(client -> {
            ClusterArchive archive = new ClusterArchive(client);
            result.add(archive.fetchListing().toCurrentCatalog().withLosses(archive.fetchLosses()));
        });
        return result.getFirst();
    }
}
