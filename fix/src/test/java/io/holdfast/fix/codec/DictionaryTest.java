package io.holdfast.fix.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.FixVersion;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/** Checks the dictionary against those of QuickFIX/J, with messages that hold every field and group defined there. */
class DictionaryTest {
    private static final Set<String> SUPPORTED_MSG_TYPES =
            Set.of("0", "1", "2", "3", "4", "5", "A", "D", "F", "G", "H", "q", "AF");
    private static final Set<String> FRAME_FIELDS = Set.of("BeginString", "BodyLength", "MsgType", "CheckSum");

    private final Map<String, Element> fieldsByName = new HashMap<>();
    private final Map<String, Element> componentsByName = new HashMap<>();

    @ParameterizedTest
    @CsvSource({
        "FIX_4_2, FIX42.xml, 11",
        "FIX_4_4, FIX44.xml, 13",
        "FIX_5_0_SP2, FIXT11.xml, 7",
        "FIX_5_0_SP2, FIX50SP2.xml, 6"
    })
    void acceptsEveryStandardField(FixVersion version, String resource, int expectedMessageCount) throws Exception {
        Element root = loadDictionary(resource);
        String header = encodeFields(getSection(root, "header"));
        String trailer = encodeFields(getSection(root, "trailer"));
        FixValidator validator = new FixValidator();
        int messageCount = 0;
        for (Element definition : getSection(root, "messages")) {
            String msgType = definition.getAttribute("msgtype");
            assertThat(FixValidator.isKnownMsgType(MsgTypes.parseText(msgType), version))
                    .as(msgType)
                    .isTrue();
            if (SUPPORTED_MSG_TYPES.contains(msgType)) {
                FixMessage message =
                        Frames.parseBody("35=" + msgType + "|" + (header.isEmpty() ? Frames.HEADER : header)
                                + encodeFields(getChildren(definition)) + trailer);
                SessionRejectReason reason = validator.validate(message, version);
                assertThat(reason)
                        .as("35=%s, tag %d", msgType, validator.getRefTag())
                        .isNull();
                messageCount++;
            }
        }
        assertThat(messageCount).isEqualTo(expectedMessageCount);
    }

    private Element loadDictionary(String resource) throws Exception {
        try (InputStream input = ClassLoader.getSystemResourceAsStream(resource)) {
            Element root = DocumentBuilderFactory.newInstance()
                    .newDocumentBuilder()
                    .parse(input)
                    .getDocumentElement();
            getSection(root, "fields").forEach(field -> fieldsByName.put(field.getAttribute("name"), field));
            getSection(root, "components")
                    .forEach(component -> componentsByName.put(component.getAttribute("name"), component));
            return root;
        }
    }

    /** Gives each group one entry, since two at every level would exceed the frame limit. */
    private String encodeFields(List<Element> elements) {
        StringBuilder text = new StringBuilder();
        for (Element element : elements) {
            String name = element.getAttribute("name");
            if (element.getTagName().equals("component")) {
                text.append(encodeFields(getChildren(componentsByName.get(name))));
            } else if (!FRAME_FIELDS.contains(name)) {
                Element field = fieldsByName.get(name);
                text.append(field.getAttribute("number")).append('=');
                text.append(getSampleValue(field)).append('|');
                text.append(encodeFields(getChildren(element)));
            }
        }
        return text.toString();
    }

    private static String getSampleValue(Element field) {
        List<Element> values = getChildren(field);
        if (!values.isEmpty() && !field.getAttribute("type").equals("NUMINGROUP")) {
            return values.getLast().getAttribute("enum");
        }
        return switch (field.getAttribute("type")) {
            case "INT", "LENGTH", "SEQNUM", "NUMINGROUP", "DAYOFMONTH" -> "1";
            case "FLOAT", "QTY", "PRICE", "PRICEOFFSET", "AMT", "PERCENTAGE" -> "-1.5";
            case "CHAR", "BOOLEAN" -> "Y";
            case "UTCTIMESTAMP" -> "20270107-14:30:00.123";
            case "DATA", "XMLDATA" -> "|";
            default -> "text";
        };
    }

    private static List<Element> getSection(Element root, String name) {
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
