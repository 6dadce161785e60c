package io.holdfast.control;

import java.util.Objects;

/** The version of the running release. */
public final class ReleaseVersion {
    private ReleaseVersion() {}

    public static String getVersion() {
        return Objects.requireNonNullElse(ReleaseVersion.class.getPackage().getImplementationVersion(), "development");
    }
}
