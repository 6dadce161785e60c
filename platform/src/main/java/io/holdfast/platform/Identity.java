package io.holdfast.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.holdfast.platform.DataDirectory.Origin;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The text of an identity file.
 *
 * @param matcherCount 0 in format version 1, which has neither that line nor a checksum
 * @param formatIds since format version 3. A cluster that was formatted before keeps version 2, so it can roll back.
 * @param generations since format version 4, which is written only once a matcher has been fenced
 */
record Identity(
        String clusterId,
        String nodeName,
        Origin origin,
        int matcherCount,
        FormatIds formatIds,
        Generations generations) {
    static final int FIRST_VERSION = 1;
    static final int VERSION = 4;

    private static final int LEGACY_VERSION = 2;
    private static final int UNFENCED_VERSION = 3;
    private static final String COMMON_LINES = "cluster_id=(.+)\nnode=(.+)\norigin=(FORMATTED|REPLACEMENT)\n";
    private static final Pattern VERSION_PATTERN = Pattern.compile("format_version=(\\d{1,9})\n");
    private static final Pattern FIRST_PATTERN = Pattern.compile("format_version=1\n" + COMMON_LINES);
    private static final Pattern PATTERN = Pattern.compile("format_version=[234]\n" + COMMON_LINES
            + "matcher_count=(\\d)\n(?:format_ids=([0-9a-f]{16}(?:,[0-9a-f]{16})*)\n)?"
            + "(?:generations=([0-9a-f]{16}(?:,[0-9a-f]{16}){8})\n)?");

    /** Returns null if {@code text} is damaged or of an unknown version. */
    static @Nullable Identity parseText(String text) {
        Matcher firstFields = FIRST_PATTERN.matcher(text);
        if (firstFields.matches()) {
            return ofFields(firstFields, 0, null, null);
        }
        Matcher fields = PATTERN.matcher(text);
        Identity identity = fields.lookingAt()
                ? ofFields(fields, Integer.parseInt(fields.group(4)), fields.group(5), fields.group(6))
                : null;
        return identity != null && identity.formatText().equals(text) ? identity : null;
    }

    static OptionalInt findLaterVersion(String text) {
        Matcher line = VERSION_PATTERN.matcher(text);
        int version = line.lookingAt() ? Integer.parseInt(line.group(1)) : VERSION;
        return version > VERSION ? OptionalInt.of(version) : OptionalInt.empty();
    }

    int getVersion() {
        if (!generations.equals(Generations.INITIAL)) {
            return VERSION;
        }
        return formatIds.equals(FormatIds.ofLegacyCluster(matcherCount)) ? LEGACY_VERSION : UNFENCED_VERSION;
    }

    String formatText() {
        String lines = "format_version=" + getVersion() + "\ncluster_id=" + clusterId + "\nnode=" + nodeName
                + "\norigin=" + origin + "\nmatcher_count=" + matcherCount + "\n"
                + (getVersion() == LEGACY_VERSION ? "" : "format_ids=" + formatIds.formatText() + "\n")
                + (getVersion() == VERSION ? "generations=" + generations.formatText() + "\n" : "");
        CRC32C crc = new CRC32C();
        crc.update(lines.getBytes(UTF_8));
        return lines + "checksum=" + crc.getValue() + "\n";
    }

    private static Identity ofFields(
            Matcher fields, int matcherCount, @Nullable String idsText, @Nullable String generationsText) {
        FormatIds ids = idsText == null ? FormatIds.ofLegacyCluster(matcherCount) : FormatIds.parseText(idsText);
        return new Identity(
                fields.group(1),
                fields.group(2),
                Origin.valueOf(fields.group(3)),
                matcherCount,
                ids,
                generationsText == null ? Generations.INITIAL : Generations.parseText(generationsText));
    }
}
