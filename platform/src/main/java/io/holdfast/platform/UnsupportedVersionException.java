package io.holdfast.platform;

/** An intact file has a format version that this build cannot read. The node must stop and change nothing. */
public final class UnsupportedVersionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** {@code subject} names the file, such as "the file state/snapshot-7.dat". */
    public UnsupportedVersionException(String subject, long version, int minVersion, int maxVersion) {
        super(subject + " has format version " + version + ", expected " + minVersion
                + (minVersion == maxVersion ? "" : " to " + maxVersion)
                + "; nothing was changed, so start the release that wrote it");
    }
}
