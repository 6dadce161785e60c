package io.holdfast.node;

import io.holdfast.control.ClassLocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** Loads a node's classes before it starts. Loading one takes up to a millisecond, and a failover needs dozens. */
final class ClassPreloader {
    private static final String CLASS_SUFFIX = ".class";

    /**
     * The JIT assumes that a class without a loaded subclass has none. Loading one of these later would discard all compiled
     * code that uses a ByteBuffer or a MemorySegment. See journal/decisions/warm-up.md.
     */
    private static final List<String> JDK_CLASS_NAMES = List.of(
            "jdk.internal.foreign.HeapMemorySegmentImpl$OfByte",
            "jdk.internal.foreign.HeapMemorySegmentImpl$OfLong",
            "jdk.internal.foreign.MappedMemorySegmentImpl",
            "jdk.internal.foreign.ConfinedSession",
            "jdk.internal.foreign.ImplicitSession",
            "jdk.internal.foreign.GlobalSession$HeapSession",
            "java.nio.DirectByteBufferR",
            "java.nio.HeapByteBufferR");

    private ClassPreloader() {}

    /** Initializes every class in the jars that hold {@code members}. */
    static void loadModules(List<Class<?>> members) {
        JDK_CLASS_NAMES.forEach(name -> Class.forName(Object.class.getModule(), name));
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
