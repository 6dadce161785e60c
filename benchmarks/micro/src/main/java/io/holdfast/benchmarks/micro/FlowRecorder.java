package io.holdfast.benchmarks.micro;

import io.holdfast.loadgen.workload.NumberedClOrdIds;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.collections.IntArrayList;

/**
 * Writes one order flow twice: as log entries for {@link ReplayBenchmark}, and as plain records for another engine. The
 * arguments are the directory, the count of measured requests, the requests per entry and whether the flow has controls.
 */
public final class FlowRecorder {
    private static final int RESTING_ORDER_COUNT = 2_000_000;

    /** Requests of the measured mix that precede the measurement, so that the JIT has compiled their paths. */
    private static final int WARM_UP_REQUEST_COUNT = 2_000_000;

    /** The number of the first ClOrdID of each ClOrdID's order. */
    private final IntArrayList orderNumbers = new IntArrayList();

    private final Path directory;
    private DataOutputStream entries;
    private DataOutputStream orders;

    private FlowRecorder(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        entries = openFile("warm-up.entries");
        orders = openFile("warm-up.orders");
        orderNumbers.addInt(0);
    }

    public static void main(String[] arguments) throws IOException {
        new FlowRecorder(Path.of(arguments[0]))
                .recordFlow(
                        Integer.parseInt(arguments[1]),
                        Integer.parseInt(arguments[2]),
                        Boolean.parseBoolean(arguments[3]));
    }

    private void recordFlow(int measuredRequestCount, int requestsPerEntry, boolean usesControls) throws IOException {
        try (FlowDriver driver =
                new FlowDriver(requestsPerEntry, RESTING_ORDER_COUNT, usesControls, this::writeOrder)) {
            applyAndWriteEntries(driver);
            for (int step = 0; step < FlowDriver.FIRST_MIXED_STEP_COUNT; step++) {
                driver.writeMixedRequests();
                applyAndWriteEntries(driver);
            }
            while (!driver.isBookFull()) {
                driver.writePassiveOrders();
                applyAndWriteEntries(driver);
            }
            recordMix(driver, WARM_UP_REQUEST_COUNT);
            entries = openFile("measured.entries");
            orders = openFile("measured.orders");
            recordMix(driver, measuredRequestCount);
            Files.writeString(directory.resolve("checksum"), Long.toString(driver.getChecksum()));
        }
    }

    private void recordMix(FlowDriver driver, int requestCount) throws IOException {
        for (int count = 0; count < requestCount; count += FlowDriver.REQUESTS_PER_STEP) {
            driver.writeMixedRequests();
            applyAndWriteEntries(driver);
        }
        entries.close();
        orders.close();
    }

    private void applyAndWriteEntries(FlowDriver driver) throws IOException {
        driver.applyEntries();
        entries.write(driver.copyEntries());
    }

    /** Seven ints: the action, session, symbol, side, price in ticks (0 at market), quantity and order number. */
    private void writeOrder(OrderRequestDecoder request) {
        int number = NumberedClOrdIds.parseClOrdId(request.buffer(), request.limit());
        request.skipClOrdId();
        int origNumber =
                request.origClOrdIdLength() == 0 ? 0 : NumberedClOrdIds.parseClOrdId(request.buffer(), request.limit());
        request.skipOrigClOrdId();
        orderNumbers.addInt(origNumber == 0 ? number : orderNumbers.getInt(origNumber));
        try {
            orders.writeInt(getAction(request));
            orders.writeInt(request.sessionId());
            orders.writeInt(VenueCommands.parseSymbolIndex(request.symbol()));
            orders.writeInt(request.side());
            orders.writeInt(
                    request.orderType() == OrderType.MARKET ? 0 : (int) (request.price() / VenueCommands.TICK_SIZE));
            orders.writeInt((int) request.quantity());
            orders.writeInt(orderNumbers.getInt(number));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns C for a cancel, R for a replace, L for an order whose remainder rests, and I for any other. */
    private static char getAction(OrderRequestDecoder request) {
        if (request.requestType() != RequestType.NEW_ORDER) {
            return request.requestType() == RequestType.CANCEL ? 'C' : 'R';
        }
        boolean mayRest =
                request.timeInForce() == TimeInForce.DAY || request.timeInForce() == TimeInForce.GOOD_TILL_CANCEL;
        return mayRest && request.orderType() == OrderType.LIMIT ? 'L' : 'I';
    }

    private DataOutputStream openFile(String name) throws IOException {
        return new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(directory.resolve(name))));
    }
}
