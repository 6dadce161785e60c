package io.holdfast.testbed.load;

import io.holdfast.loadgen.options.RequestMix;
import picocli.CommandLine.Option;

/** The options that set a {@link RequestMix}. The constructor sets a command's defaults. */
public final class MixOptions {
    @Option(
            names = "--cancel-share",
            paramLabel = "R",
            description = "Part of the flow that is cancels; 0 for as many as keep the book at its size.")
    private double cancelShare;

    @Option(names = "--replace-share", paramLabel = "R", description = "Part of the flow that is replaces.")
    private double replaceShare;

    public MixOptions(RequestMix defaults) {
        cancelShare = defaults.cancelShare();
        replaceShare = defaults.replaceShare();
    }

    public RequestMix toMix() {
        return new RequestMix(cancelShare, replaceShare);
    }
}
