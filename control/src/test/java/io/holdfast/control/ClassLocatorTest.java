package io.holdfast.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ClassLocatorTest {
    @Test
    void findsTheJarOfANestedClass() {
        assertThat(ClassLocator.findFile(CommandLine.Help.class))
                .isRegularFile()
                .hasExtension("jar");
    }

    @Test
    void findsAClassFileOutsideAJar() {
        assertThat(ClassLocator.findFile(ClassLocatorTest.class))
                .isRegularFile()
                .hasFileName("ClassLocatorTest.class");
    }
}
