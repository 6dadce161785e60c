package io.holdfast.testbed.bench;

import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints each figure as one line at once, or all as one JSON object at the end. */
final class Report {
    private static final int DECIMAL_COUNT = 3;

    private final Output output;
    private final List<Row> figures = new ArrayList<>();
    private final List<Row> problems = new ArrayList<>();

    Report(Output output) {
        this.output = output;
    }

    /** The number of an invalid figure does not follow its name, so that no script takes it for a result. */
    void addFigure(String name, double value, @Nullable Target target, boolean isValid) {
        String number = BigDecimal.valueOf(value)
                .setScale(DECIMAL_COUNT, RoundingMode.HALF_UP)
                .stripTrailingZeros()
                .toPlainString();
        Row row =
                new Row().addValue("name", name).addValue(isValid ? "value" : "invalid_value", new BigDecimal(number));
        String text = isValid ? number : "invalid (" + number + ")";
        if (target != null && isValid) {
            row.addValue("target", target.toString()).addValue("met", target.isMetBy(value));
            text += " target " + target + (target.isMetBy(value) ? " met" : " missed");
        }
        figures.add(row);
        printLine(name + " " + text);
    }

    void addProblem(String name, String reason) {
        problems.add(new Row().addValue("name", name).addValue("reason", reason));
        printLine(name + ".invalid " + Output.escapeControls(reason));
    }

    boolean hasProblems() {
        return !problems.isEmpty();
    }

    void printJson() {
        if (output.isJson()) {
            output.printResult("", new Row().addRows("figures", figures).addRows("invalid", problems));
        }
    }

    private void printLine(String line) {
        if (!output.isJson()) {
            System.out.println(line);
        }
    }
}
