package io.holdfast.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks that each link of the manual leads to a file, and a heading, of the release archive. */
class ManualLinksTest {
    private static final Path ROOT_DIRECTORY = Path.of("..");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!https?:)([^)\\s]+)\\)");

    /** What bin/package copies. */
    private static final List<Path> PACKAGED_PATHS = Stream.of("docs", "deploy", "LICENSE", "README.md", "CHANGELOG.md")
            .map(ROOT_DIRECTORY::resolve)
            .toList();

    @ParameterizedTest
    @MethodSource("listPages")
    void hasNoDeadLink(Path page) {
        Stream<String> links =
                RELATIVE_LINK.matcher(contentOf(page.toFile())).results().map(match -> match.group(1));

        assertThat(links.filter(link -> !hasTarget(page, link)))
                .as("dead links of %s", page)
                .isEmpty();
    }

    static List<Path> listPages() throws IOException {
        try (Stream<Path> pages = Files.list(ROOT_DIRECTORY.resolve("docs"))) {
            return Stream.concat(pages, PACKAGED_PATHS.stream())
                    .filter(path -> path.toString().endsWith(".md"))
                    .toList();
        }
    }

    private static boolean hasTarget(Path page, String link) {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]).normalize();
        return PACKAGED_PATHS.stream().anyMatch(target::startsWith)
                && Files.exists(target)
                && (parts.length == 1 || listAnchors(target).contains(parts[1]));
    }

    private static List<String> listAnchors(Path page) {
        return contentOf(page.toFile())
                .lines()
                .filter(line -> line.startsWith("#"))
                .map(line -> line.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .strip()
                        .replace(' ', '-'))
                .toList();
    }
}
