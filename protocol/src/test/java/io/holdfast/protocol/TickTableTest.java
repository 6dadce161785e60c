package io.holdfast.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TickTableTest {
    /** The row from 21 has no price, and no row starts at a multiple of its tick size. */
    @Test
    void roundsToTheNearestPriceInWholeTicks() {
        TickTable table = new TickTable(List.of(
                new TickTable.Row(11, 6),
                new TickTable.Row(21, 50),
                new TickTable.Row(31, 4),
                new TickTable.Row(61, 20)));
        NavigableSet<Long> validPrices = LongStream.rangeClosed(0, 200)
                .filter(price -> price % table.findTickSize(price, 2) == 0)
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));

        for (long price = 1; price <= 200; price++) {
            assertThat(table.roundPriceDown(price, 2)).isEqualTo(validPrices.floor(price));
            assertThat(table.roundPriceUp(price, 2)).isEqualTo(validPrices.ceiling(price));
        }
    }
}
