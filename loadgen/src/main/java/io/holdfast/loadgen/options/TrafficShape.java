package io.holdfast.loadgen.options;

/**
 * How the flow is spread. Sessions and symbols follow a Zipf distribution.
 *
 * @param burstFactor the rate in a burst relative to the rate outside; the mean stays at the configured rate
 * @param hotSessionShare the part of the flow that goes to the busiest session on top of its Zipf share
 * @param hotSymbolShare the same for the busiest symbol
 */
public record TrafficShape(double burstFactor, double hotSessionShare, double hotSymbolShare, RequestMix mix) {
    public static final TrafficShape DEFAULT = new TrafficShape(2, 0, 0);

    public TrafficShape {
        Ranges.checkRange("burstFactor", burstFactor, 1, 100);
        Ranges.checkRange("hotSessionShare", hotSessionShare, 0, 1);
        Ranges.checkRange("hotSymbolShare", hotSymbolShare, 0, 1);
    }

    public TrafficShape(double burstFactor, double hotSessionShare, double hotSymbolShare) {
        this(burstFactor, hotSessionShare, hotSymbolShare, RequestMix.DEFAULT);
    }

    public TrafficShape withMix(RequestMix newMix) {
        return new TrafficShape(burstFactor, hotSessionShare, hotSymbolShare, newMix);
    }
}
