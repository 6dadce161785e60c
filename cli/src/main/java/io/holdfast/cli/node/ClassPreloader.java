package io.holdfast.cli.node;

import io.holdfast.cli.ClassLocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** Loads a node's classes before it starts. Loading one takes up to a millisecond, and a failover needs dozens. */
final class ClassPreloader {
    private static final String CLASS_SUFFIX = ".class";

    private ClassPreloader() {}

    /** Initializes every class in the jars that hold {@code members}. */
    static void loadModules(List<Class<?>> members) {
        members.parallelStream()
                .map(ClassLocator::findFile)
                .filter(path -> !path.toString().endsWith(CLASS_SUFFIX))
                .forEach(ClassPreloader::loadJar);
    }

    private static void loadJar(Path path) {
        try (JarFile jar = new JarFile(path.toFile())) {
            for (String name : jar.stream().map(JarEntry::getName).toList()) {
                if (name.endsWith(CLASS_SUFFIX) && !name.contains("-")) {
                    String className = name.substring(0, name.length() - CLASS_SUFFIX.length())
                            .replace('/', '.');
                    Class.forName(className, true, ClassPreloader.class.getClassLoader());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path + ": " + e.getMessage(), e);
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("cannot load " + e.getMessage() + " from " + path, e);
        }
    }
}
