package io.holdfast.engine.matching.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.holdfast.engine.matching.table.AttributePool;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.MemoryCapture;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExtendedTermsTest {
    private static final int MAX_VALUE = Integer.MAX_VALUE;
    private static final ExtendedTerms MAX_TERMS = new ExtendedTerms(true, 254, MAX_VALUE, MAX_VALUE, MAX_VALUE);

    private record ExpectedOrder(int handle, OrderType type, int instrumentIndex, ExtendedTerms terms) {}

    private StateMemory memory = StateMemory.onHeap(4096);
    private Orders orders = openOrders();

    @Test
    void keepsEachOrdersTermsWhileHandlesAreReusedAndImagesRestored() {
        activateVersion(ClusterVersion.V5);
        SplittableRandom random = new SplittableRandom(1);
        List<ExpectedOrder> expectedOrders = new ArrayList<>();
        for (int step = 1; step <= 20_000; step++) {
            if (!expectedOrders.isEmpty() && random.nextInt(5) < 2) {
                orders.freeOrder(expectedOrders.remove(random.nextInt(expectedOrders.size())).handle);
            } else {
                OrderType type = OrderType.get((short) random.nextInt(3));
                int instrumentIndex = random.nextInt(Orders.MAX_INSTRUMENT_INDEX + 1);
                ExtendedTerms terms = random.nextBoolean() ? ExtendedTerms.NONE : drawTerms(random);
                expectedOrders.add(
                        new ExpectedOrder(createOrder(type, instrumentIndex, terms), type, instrumentIndex, terms));
            }
            if (step % 2000 == 0) {
                restoreFromImage();
                expectedOrders.forEach(this::assertOrder);
            }
        }
    }

    @Test
    void changesTheTermsAndKeepsThemInAClosedOrder() {
        activateVersion(ClusterVersion.V5);
        int order = createOrder(OrderType.LIMIT, Orders.MAX_INSTRUMENT_INDEX, new ExtendedTerms(true, 0, 0, 0, 0));

        orders.setExtendedTerms(order, ExtendedTerms.NONE);
        assertOrder(new ExpectedOrder(order, OrderType.LIMIT, Orders.MAX_INSTRUMENT_INDEX, ExtendedTerms.NONE));

        orders.setExtendedTerms(order, new ExtendedTerms(false, 0, 1, 0, 0));
        orders.setExtendedTerms(order, MAX_TERMS);
        orders.setInstrumentIndex(order, 7);
        orders.closeOrder(order, FixCodes.CANCELED, Reason.NONE, 1);
        assertOrder(new ExpectedOrder(order, OrderType.LIMIT, 7, MAX_TERMS));
    }

    @Test
    void takesMemoryOnlyForExtendedOrdersAndReusesIt() {
        activateVersion(ClusterVersion.V5);
        int[] handles = IntStream.range(0, 100_000)
                .map(_ -> createOrder(OrderType.LIMIT, 1, ExtendedTerms.NONE))
                .filter(order -> order % 100 == 0)
                .toArray();
        assertThat(memory.getRegion("matching.orderExtensions").getAllocatedBytes())
                .isZero();
        long plainBytes = memory.getUsedBytes();

        IntStream.of(handles).forEach(order -> orders.setExtendedTerms(order, MAX_TERMS));
        assertThat(orders.measureBytes(handles[0]) - orders.measureBytes(1)).isEqualTo(48);
        assertThat(memory.getUsedBytes() - plainBytes).isBetween(40_000L, 64_000L);

        long allocatedBytes = memory.getAllocatedBytes();
        IntStream.of(handles).forEach(orders::freeOrder);
        IntStream.of(handles).forEach(_ -> createOrder(OrderType.LIMIT, 1, MAX_TERMS));
        assertThat(memory.getAllocatedBytes()).isEqualTo(allocatedBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {262_143, 262_144, 524_287})
    void readsARecordOfClusterVersion4AsAPlainOrder(int instrumentIndex) {
        // The bit fields of an open limit order to buy, at offset 44 of the first 64-byte record.
        memory.getRegion("matching.orders").putInt(64 + 44, instrumentIndex << 13 | 1 << 12 | 2 << 8 | '1');
        activateVersion(ClusterVersion.V5);

        assertOrder(new ExpectedOrder(1, OrderType.LIMIT, instrumentIndex, ExtendedTerms.NONE));
    }

    @Test
    void refusesTermsThatAnImageOfClusterVersion4WouldLose() {
        activateVersion(ClusterVersion.V4);
        int order = createOrder(OrderType.LIMIT, 1, ExtendedTerms.NONE);

        assertThatIllegalStateException().isThrownBy(() -> orders.setExtendedTerms(order, MAX_TERMS));
        assertOrder(new ExpectedOrder(order, OrderType.LIMIT, 1, ExtendedTerms.NONE));
    }

    private static ExtendedTerms drawTerms(SplittableRandom random) {
        return new ExtendedTerms(
                random.nextBoolean(),
                random.nextInt(8),
                random.nextInt(MAX_VALUE),
                random.nextInt(MAX_VALUE),
                random.nextInt(MAX_VALUE));
    }

    private void assertOrder(ExpectedOrder expected) {
        int order = expected.handle;
        OrderType type = OrderType.get((short) orders.getOrderTypeValue(order));
        assertThat(new ExpectedOrder(order, type, orders.getInstrumentIndex(order), orders.getExtendedTerms(order)))
                .isEqualTo(expected);
        assertThat(orders.hasExtendedTerms(order)).isNotEqualTo(expected.terms.equals(ExtendedTerms.NONE));
        assertThat(orders.canRest(order)).isEqualTo(type == OrderType.LIMIT);
        assertThat(orders.isBuy(order)).isTrue();
    }

    private int createOrder(OrderType type, int instrumentIndex, ExtendedTerms terms) {
        Request request = new Request();
        request.side = FixCodes.BUY;
        request.orderType = type;
        request.timeInForce = TimeInForce.GOOD_TILL_CANCEL;
        int order = orders.createOrder(request, 1, instrumentIndex);
        orders.setExtendedTerms(order, terms);
        return order;
    }

    private void activateVersion(int clusterVersion) {
        new ActiveVersion(memory).raiseVersion(clusterVersion);
    }

    private void restoreFromImage() {
        StateMemory copy = StateMemory.onHeap(4096);
        List<String> names = memory.getRegionNames();
        MemoryCapture capture = memory.startCapture((regionIndex, address, buffer, offset) ->
                copy.getRegion(names.get(regionIndex)).putBytes(address, buffer, offset, PagedRegion.PAGE_SIZE));
        while (!capture.isComplete()) {
            capture.scanPage();
        }
        memory = copy;
        orders = openOrders();
    }

    private Orders openOrders() {
        return new Orders(
                memory,
                new TextPool(memory, "clOrdIds"),
                new TextPool(memory, "texts"),
                new AttributePool(memory, "attributes"));
    }
}
