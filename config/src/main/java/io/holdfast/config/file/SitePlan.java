package io.holdfast.config.file;

import io.holdfast.config.Sites;
import io.holdfast.platform.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sites over which {@code init} spreads each kind of node. An empty list gives that kind no sites. */
public record SitePlan(List<String> matcherSites, List<String> gatewaySites, List<String> learnerSites) {
    public static final SitePlan NONE = new SitePlan(List.of(), List.of(), List.of());

    /** Two data centres, {@code a} and {@code b}, and a third site for the fifth matcher. */
    public static final SitePlan THREE_SITES =
            new SitePlan(List.of("a", "a", "b", "b", "c"), List.of("a", "b"), List.of());

    public SitePlan {
        matcherSites = checkNames("--matcher-sites", matcherSites);
        gatewaySites = checkNames("--gateway-sites", gatewaySites);
        learnerSites = checkNames("--learner-sites", learnerSites);
    }

    public @Nullable String selectSite(NodeId node) {
        List<String> names = switch (node.kind()) {
            case MATCHER -> matcherSites;
            case GATEWAY -> gatewaySites;
            default -> learnerSites;
        };
        return names.isEmpty() ? null : names.get(node.index() % names.size());
    }

    private static List<String> checkNames(String option, List<String> names) {
        return names.stream().map(name -> Sites.checkName(option, name.strip())).toList();
    }
}
