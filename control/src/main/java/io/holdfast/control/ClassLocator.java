package io.holdfast.control;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;
import java.util.Objects;

/** Finds a class on disk. Its code source has no location if it comes from an ahead-of-time cache that was moved. */
public final class ClassLocator {
    private ClassLocator() {}

    /** Returns the jar that holds {@code member}, or its class file if it is in no jar. */
    public static Path findFile(Class<?> member) {
        String resourceName = "/" + member.getName().replace('.', '/') + ".class";
        URL url = Objects.requireNonNull(member.getResource(resourceName), resourceName);
        try {
            return Path.of((url.openConnection() instanceof JarURLConnection jar ? jar.getJarFileURL() : url).toURI());
        } catch (IOException | URISyntaxException e) {
            throw new CommandException("cannot locate the file of " + member.getName() + ": " + e.getMessage());
        }
    }
}
