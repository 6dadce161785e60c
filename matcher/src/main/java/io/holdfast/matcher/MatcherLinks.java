package io.holdfast.matcher;

import io.holdfast.matcher.replica.MessageChecker;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.MessageLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** Dispatches the messages between matchers that are not the log's to the services of the engine loop. */
public final class MatcherLinks implements LinkHandler {
    private final MessageChecker checker = new MessageChecker();
    private final Int2ObjectHashMap<LinkHandler> servicesByTemplateId = new Int2ObjectHashMap<>();
    private final List<LinkHandler> services = new ArrayList<>();

    /** {@code service} learns of every link, and gets the well-formed messages of {@code decoderClasses}. */
    public void addService(LinkHandler service, Class<?>... decoderClasses) {
        services.add(service);
        for (Class<?> decoderClass : decoderClasses) {
            checker.allowMessage(decoderClass);
            servicesByTemplateId.put(new MessageLayout(decoderClass).getTemplateId(), service);
        }
    }

    @Override
    public void onLinkOpened(Link link) {
        services.forEach(service -> service.onLinkOpened(link));
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        int templateId = checker.checkMessage(buffer, offset, length);
        return Objects.requireNonNull(servicesByTemplateId.get(templateId)).onMessage(link, buffer, offset, length);
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        services.forEach(service -> service.onLinkClosed(link, reason));
    }
}
