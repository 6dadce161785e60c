package io.holdfast.loadgen.options;

/**
 * The parts of the flow that are cancels and replaces. The rest are new orders.
 *
 * @param cancelShare 0 for as many cancels as keep the book at its size
 * @param hasAcceptedTargets a cancel, replace or status request names only an acknowledged order
 */
public record RequestMix(double cancelShare, double replaceShare, boolean hasAcceptedTargets) {
    public static final RequestMix DEFAULT = new RequestMix(0, 0.12);

    public RequestMix {
        Ranges.checkRange("cancelShare in percent", 100 * cancelShare, 0, 45);
        Ranges.checkRange("replaceShare in percent", 100 * replaceShare, 0, 45);
    }

    public RequestMix(double cancelShare, double replaceShare) {
        this(cancelShare, replaceShare, /* hasAcceptedTargets= */ false);
    }

    public RequestMix withAcceptedTargets(boolean isEnabled) {
        return new RequestMix(cancelShare, replaceShare, isEnabled);
    }
}
