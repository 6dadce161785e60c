package io.holdfast.cli.bench;

import io.holdfast.cli.load.SecondsConverter;
import io.holdfast.cli.testbed.TestbedOptions;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The parameters of the scenarios. The defaults are the venue's size. */
final class BenchOptions {
    @Mixin
    TestbedOptions testbed = new TestbedOptions(12, 4000, 400, 1000, 2_000_000, 150_000);

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Length of a timed phase without faults.")
    Duration duration = Duration.ofSeconds(30);

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Load before each timed phase, which is checked but not timed.")
    Duration warmUp = Duration.ofSeconds(10);

    @Option(names = "--faults", paramLabel = "N", description = "Faults per scenario; their kinds take turns.")
    int faultCount = 20;

    @Option(
            names = "--fault-time",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Load to reserve for each fault and its recovery. A run ends as soon as its faults are done.")
    Duration faultTime = Duration.ofSeconds(20);
}
