package io.holdfast.config;

import io.holdfast.protocol.TradingCalendar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of firms.csv and calendar.csv, which are optional. */
public record ControlDefinitions(
        List<FirmDefinition> firms, @Nullable TradingCalendar calendar) {
    public static final ControlDefinitions NONE = new ControlDefinitions(List.of(), null);

    public ControlDefinitions {
        firms = List.copyOf(firms);
    }
}
