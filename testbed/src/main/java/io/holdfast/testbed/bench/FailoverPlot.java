package io.holdfast.testbed.bench;

import io.holdfast.loadgen.report.TimelineBucket;
import java.util.List;
import java.util.Locale;

/** Draws the worst wait of the requests that were due around each fault, with the faults aligned at time 0. */
final class FailoverPlot {
    private static final int FROM_MS = -100;
    private static final int TO_MS = 400;
    private static final int TICK_COUNT = 5;
    private static final int LEFT = 60;
    private static final int TOP = 40;
    private static final int WIDTH = 640;
    private static final int HEIGHT = 280;
    private static final List<String> COLORS =
            List.of("#c0392b", "#2471a3", "#1e8449", "#b9770e", "#7d3c98", "#566573");

    private final StringBuilder svg = new StringBuilder();
    private final double maxWaitMs;

    private FailoverPlot(double maxWaitMs) {
        this.maxWaitMs = maxWaitMs;
    }

    static String formatSvg(List<TimelineBucket> timeline, List<Steps.Impact> faults) {
        double worstMs = faults.stream().mapToDouble(Steps.Impact::worstWaitMs).reduce(1, Math::max);
        FailoverPlot plot = new FailoverPlot(Math.ceil(worstMs / TICK_COUNT) * TICK_COUNT);
        plot.drawAxes();
        List<String> kinds = faults.stream().map(Steps.Impact::kind).distinct().toList();
        for (int index = 0; index < kinds.size(); index++) {
            String kind = kinds.get(index);
            String color = COLORS.get(index % COLORS.size());
            plot.drawText(LEFT + WIDTH - 8, TOP + 16 * (index + 1), "end", color, "leader " + kind);
            faults.stream()
                    .filter(fault -> fault.kind().equals(kind))
                    .forEach(fault -> plot.drawFault(timeline, fault.fault().offsetMs(), color));
        }
        return """
                <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">
                <rect width="100%%" height="100%%" fill="white"/>
                %s</svg>
                """.formatted(LEFT + WIDTH + 20, TOP + HEIGHT + 45, plot.svg);
    }

    private void drawAxes() {
        drawText(LEFT, TOP - 16, "start", "black", "Worst wait at the broker's socket (ms), one line per fault");
        drawText(getX((FROM_MS + TO_MS) / 2), TOP + HEIGHT + 36, "middle", "black", "Send time after the fault (ms)");
        for (int tick = 0; tick <= TICK_COUNT; tick++) {
            long waitMs = Math.round(maxWaitMs * tick / TICK_COUNT);
            int timeMs = FROM_MS + (TO_MS - FROM_MS) * tick / TICK_COUNT;
            double y = getY((double) waitMs);
            append("<path d=\"M%d %.1fh%dM%.1f %dv%d\" stroke=\"#ddd\"/>\n", LEFT, y, WIDTH, getX(timeMs), TOP, HEIGHT);
            drawText(LEFT - 6, y + 4, "end", "black", String.valueOf(waitMs));
            drawText(getX(timeMs), TOP + HEIGHT + 16, "middle", "black", String.valueOf(timeMs));
        }
    }

    private void drawFault(List<TimelineBucket> timeline, long faultOffsetMs, String color) {
        append("<polyline fill=\"none\" stroke=\"%s\" stroke-opacity=\"0.6\" points=\"", color);
        for (TimelineBucket bucket : timeline) {
            long timeMs = bucket.offsetMs() + TimelineBucket.WIDTH_MS / 2 - faultOffsetMs;
            if (timeMs >= FROM_MS && timeMs <= TO_MS) {
                append("%.1f,%.1f ", getX(timeMs), getY(bucket.maxUs() / 1e3));
            }
        }
        svg.append("\"/>\n");
    }

    private void drawText(double x, double y, String anchor, String color, String text) {
        append("<text x=\"%.1f\" y=\"%.1f\" text-anchor=\"%s\" fill=\"%s\">%s</text>\n", x, y, anchor, color, text);
    }

    private static double getX(long timeMs) {
        return LEFT + (double) WIDTH * (timeMs - FROM_MS) / (TO_MS - FROM_MS);
    }

    private double getY(double waitMs) {
        return TOP + HEIGHT * (1 - Math.min(1, waitMs / maxWaitMs));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void append(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values));
    }
}
