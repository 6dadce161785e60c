package io.holdfast.fix.codec;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import javax.xml.parsers.DocumentBuilderFactory;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/** One of QuickFIX/J's dictionaries, as an independent statement of the standard. */
public final class StandardDictionary {
    /** A field, or a group's count with the group's {@code members}. */
    public record Field(int tag, String type, List<String> values, List<Field> members) {
        public String getSampleValue() {
            return switch (type) {
                case "LENGTH", "NUMINGROUP" -> "1";
                case "BOOLEAN" -> "Y";
                default -> values.isEmpty() ? getSampleOfType() : values.getLast();
            };
        }

        private String getSampleOfType() {
            return switch (type) {
                case "INT", "SEQNUM", "DAYOFMONTH" -> "1";
                case "FLOAT", "QTY", "PRICE", "PRICEOFFSET", "AMT", "PERCENTAGE" -> "-1.5";
                case "CHAR" -> "Y";
                case "UTCTIMESTAMP" -> "20270107-14:30:00.123";
                default -> isData() ? "|" : "text";
            };
        }

        private boolean isData() {
            return type.endsWith("DATA");
        }

        /** Adds what the field cannot be without: a data field's length, and a group's first entry. */
        private String encodeValue(String value) {
            String entry = members.isEmpty()
                    ? ""
                    : members.getFirst().encodeValue(members.getFirst().getSampleValue());
            return (isData() ? (tag - 1) + "=1|" : "") + tag + "=" + value + "|" + entry;
        }
    }

    /** A field at any depth. {@code encoder} turns a value into the shortest valid text that holds it. */
    public record Occurrence(Field field, UnaryOperator<String> encoder) {}

    private final Map<String, Element> fieldsByName = new HashMap<>();
    private final Map<String, Element> componentsByName = new HashMap<>();
    private final Element root;

    public StandardDictionary(String resource) throws Exception {
        try (InputStream input = ClassLoader.getSystemResourceAsStream(resource)) {
            root = DocumentBuilderFactory.newInstance()
                    .newDocumentBuilder()
                    .parse(input)
                    .getDocumentElement();
        }
        getSection("fields").forEach(field -> fieldsByName.put(field.getAttribute("name"), field));
        getSection("components").forEach(component -> componentsByName.put(component.getAttribute("name"), component));
    }

    /** Returns the top-level body fields by MsgType. */
    public Map<String, List<Field>> getMessages() {
        Map<String, List<Field>> messages = new LinkedHashMap<>();
        for (Element message : getSection("messages")) {
            messages.put(message.getAttribute("msgtype"), resolveFields(getChildren(message)));
        }
        return messages;
    }

    /** Returns {@code fields} and the members of their groups. */
    public static List<Occurrence> listOccurrences(List<Field> fields) {
        List<Occurrence> occurrences = new ArrayList<>();
        for (Field field : fields) {
            occurrences.add(new Occurrence(field, field::encodeValue));
            for (Occurrence member : listOccurrences(field.members())) {
                boolean isDelimiter = member.field().equals(field.members().getFirst());
                String prefix = isDelimiter ? field.tag() + "=1|" : field.encodeValue("1");
                occurrences.add(new Occurrence(
                        member.field(), value -> prefix + member.encoder().apply(value)));
            }
        }
        return occurrences;
    }

    /** Returns the fields of the header or the trailer. */
    List<Field> getFields(String sectionName) {
        return resolveFields(getSection(sectionName));
    }

    private List<Field> resolveFields(List<Element> elements) {
        List<Field> fields = new ArrayList<>();
        for (Element element : elements) {
            String name = element.getAttribute("name");
            if (element.getTagName().equals("component")) {
                fields.addAll(resolveFields(getChildren(componentsByName.get(name))));
            } else {
                Element definition = fieldsByName.get(name);
                fields.add(new Field(
                        Integer.parseInt(definition.getAttribute("number")),
                        definition.getAttribute("type"),
                        getChildren(definition).stream()
                                .map(value -> value.getAttribute("enum"))
                                .toList(),
                        resolveFields(getChildren(element))));
            }
        }
        return fields;
    }

    private List<Element> getSection(String name) {
        Node section = root.getElementsByTagName(name).item(0);
        return section == null ? List.of() : getChildren(section);
    }

    private static List<Element> getChildren(Node parent) {
        List<Element> children = new ArrayList<>();
        for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element element) {
                children.add(element);
            }
        }
        return children;
    }
}
