package io.holdfast.admin;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** One file under {@code history/}: a node's own lines of {@code topic}, or a matcher's copies of those of all nodes. */
public record HistoryFile(History.Topic topic, boolean holdsCopies) {
    static final String DIRECTORY = "history";

    /** In the order of the topic numbers of ListHistory, in which a later release's topics follow all earlier files. */
    static final List<HistoryFile> ALL = Stream.of(
                    List.of(History.Topic.COMMANDS, History.Topic.OUTAGES, History.Topic.FAILOVERS),
                    List.of(History.Topic.OVERLOADS))
            .flatMap(topics -> Stream.concat(
                    topics.stream().map(History.Topic::getOwnFile),
                    topics.stream().map(History.Topic::getCopyFile)))
            .toList();

    public short getNumber() {
        return (short) ALL.indexOf(this);
    }

    String getPath() {
        return DIRECTORY + "/" + topic.name().toLowerCase(Locale.ROOT) + (holdsCopies ? ".copies" : "") + ".v1";
    }
}
