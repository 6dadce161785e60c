package io.holdfast.fix.codec;

import io.holdfast.protocol.sbe.FixVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The immutable lookup tables built from {@code dictionary.properties}. */
final class Dictionary {
    /** Tables that are indexed by tag end here. */
    static final int MAX_TAG = MifidFields.ORDER_ATTRIBUTE_VALUE;

    static final int FIRST_USER_DEFINED_TAG = 5000;
    static final Dictionary INSTANCE =
            new Dictionary(loadProperties("dictionary.properties"), loadProperties("enumerations.properties"));

    /** Also the limit for FIX 4.2 sessions, which need tags of FIX 4.4 such as Password(554). */
    private static final int MAX_FIX_4_4_TAG = 956;

    private static final int MAX_FIX_5_0_TAG = 1617;
    private static final String MIFID_KEY_SUFFIX = ".MIFID";

    /** The parts of a message, in wire order. */
    enum Section {
        HEADER,
        BODY,
        TRAILER
    }

    /** The top-level fields of one message type. */
    static final class Layout {
        final @Nullable Section[] sectionsByTag = new Section[MAX_TAG + 1];
        final int[] requiredTags;

        private Layout(int[] requiredTags) {
            this.requiredTags = requiredTags;
        }

        private void addTags(int[] tags, Section section) {
            for (int tag : tags) {
                sectionsByTag[tag] = section;
            }
        }
    }

    /** A repeating group. A nested group is a member through its count tag. */
    record Group(int delimiterTag, BitSet memberTags) {}

    private final FieldType[] typesByTag = new FieldType[MAX_TAG + 1];
    private final @Nullable Group[] groupsByCountTag = new Group[MAX_TAG + 1];
    private final Int2ObjectHashMap<Layout> layoutsByMsgType = new Int2ObjectHashMap<>();
    private final Map<FixVersion, BitSet> msgTypesByVersion = new EnumMap<>(FixVersion.class);
    private final Map<FixVersion, @Nullable Enumeration[]> enumerationsByVersion = new EnumMap<>(FixVersion.class);
    private final Int2ObjectHashMap<Enumeration> mifidValuesByTag = new Int2ObjectHashMap<>();
    private final Layout headerLayout;

    private Dictionary(Properties properties, Properties enumerations) {
        Arrays.fill(typesByTag, FieldType.STRING);
        headerLayout = createLayout(properties, "", "");
        for (String key : properties.stringPropertyNames()) {
            int separatorIndex = key.indexOf('.');
            if (separatorIndex > 0) {
                addEntry(properties, key.substring(0, separatorIndex), key.substring(separatorIndex + 1));
            }
        }
        for (FixVersion version : msgTypesByVersion.keySet()) {
            enumerationsByVersion.put(version, createEnumerations(enumerations, version));
        }
        for (String key : enumerations.stringPropertyNames()) {
            if (key.endsWith(MIFID_KEY_SUFFIX)) {
                int tag = Integer.parseInt(key.replace(MIFID_KEY_SUFFIX, ""));
                mifidValuesByTag.put(tag, new Enumeration(getType(tag), splitList(enumerations.getProperty(key))));
            }
        }
    }

    static int getMaxTag(FixVersion version) {
        return version == FixVersion.FIX_5_0_SP2 ? MAX_FIX_5_0_TAG : MAX_FIX_4_4_TAG;
    }

    static boolean isStandardTag(int tag) {
        return tag > 0 && tag <= MAX_TAG;
    }

    /** Returns the tag that holds the length of a DATA field. */
    static int getLengthTag(int dataTag) {
        return dataTag == Tags.SIGNATURE ? Tags.SIGNATURE_LENGTH : dataTag - 1;
    }

    FieldType getType(int standardTag) {
        return typesByTag[standardTag];
    }

    @Nullable
    Group getGroup(int standardTag) {
        return groupsByCountTag[standardTag];
    }

    /** Returns null for a message type that the venue does not support. */
    @Nullable
    Layout getLayout(int msgType) {
        return layoutsByMsgType.get(msgType);
    }

    /** Returns the layout of a message with no body. */
    Layout getHeaderLayout() {
        return headerLayout;
    }

    boolean hasMsgType(int msgType, FixVersion version) {
        return Objects.requireNonNull(msgTypesByVersion.get(version)).get(msgType);
    }

    /** Returns a table by tag, with null for a field that takes any value. */
    @Nullable
    Enumeration[] getEnumerations(FixVersion version) {
        return Objects.requireNonNull(enumerationsByVersion.get(version));
    }

    /** Returns the values that the {@link MifidFields} add to an older field, or null. */
    @Nullable
    Enumeration getMifidValues(int tag) {
        return mifidValuesByTag.get(tag);
    }

    private @Nullable Enumeration[] createEnumerations(Properties properties, FixVersion version) {
        @Nullable Enumeration[] enumerationsByTag = new Enumeration[MAX_TAG + 1];
        // A key with versions sorts after its bare tag, and so overrides it.
        for (String key : new TreeSet<>(properties.stringPropertyNames())) {
            List<String> parts = List.of(key.split("\\."));
            if (parts.size() == 1 || parts.contains(version.name())) {
                int tag = Integer.parseInt(parts.getFirst());
                List<String> values = splitList(properties.getProperty(key));
                enumerationsByTag[tag] = values.isEmpty() ? null : new Enumeration(getType(tag), values);
            }
        }
        return enumerationsByTag;
    }

    private void addEntry(Properties properties, String kind, String name) {
        String value = properties.getProperty(kind + '.' + name);
        switch (kind) {
            case "type" -> Arrays.stream(parseTags(value)).forEach(tag -> typesByTag[tag] = FieldType.valueOf(name));
            case "group" -> groupsByCountTag[Integer.parseInt(name)] = createGroup(parseTags(value));
            case "body" ->
                layoutsByMsgType.put(
                        MsgTypes.parseText(name),
                        createLayout(properties, value, properties.getProperty("required." + name, "")));
            case "msgTypes" -> {
                BitSet msgTypes = new BitSet();
                splitList(value).forEach(text -> msgTypes.set(MsgTypes.parseText(text)));
                msgTypesByVersion.put(FixVersion.valueOf(name), msgTypes);
            }
            default -> {
                // createLayout reads the remaining keys.
            }
        }
    }

    private static Layout createLayout(Properties properties, String bodyTags, String requiredTags) {
        Layout layout = new Layout(parseTags(properties.getProperty("header.required") + ' ' + requiredTags));
        layout.addTags(parseTags(properties.getProperty("header")), Section.HEADER);
        layout.addTags(parseTags(bodyTags), Section.BODY);
        layout.addTags(parseTags(properties.getProperty("trailer")), Section.TRAILER);
        return layout;
    }

    private static Group createGroup(int[] tags) {
        BitSet memberTags = new BitSet();
        Arrays.stream(tags).forEach(memberTags::set);
        return new Group(tags[0], memberTags);
    }

    private static int[] parseTags(String list) {
        return splitList(list).stream().mapToInt(Integer::parseInt).toArray();
    }

    private static List<String> splitList(String list) {
        return list.isBlank() ? List.of() : List.of(list.strip().split(" +"));
    }

    private static Properties loadProperties(String resourceName) {
        try (InputStream input = Dictionary.class.getResourceAsStream(resourceName)) {
            Properties properties = new Properties();
            properties.load(input);
            return properties;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the resource " + resourceName, exception);
        }
    }
}
