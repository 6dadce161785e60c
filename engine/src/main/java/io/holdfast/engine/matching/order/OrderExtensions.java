package io.holdfast.engine.matching.order;

import io.holdfast.engine.matching.table.HashIndex;
import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.memory.StateMemory;
import java.util.function.IntPredicate;
import org.agrona.collections.Hashing;

/**
 * The side table of {@link Orders}: one record for each order with {@link ExtendedTerms}, found by the order's handle. An array
 * by handle would take memory for the plain orders between them. See journal/decisions/state-migration.md.
 */
final class OrderExtensions {
    private static final String REGION_NAME = "matching.orderExtensions";
    private static final int RECORD_SIZE = 32;
    private static final int ORDER = 0;

    /** The order's record has a marker in place of its type. */
    private static final int ORDER_TYPE = 4;

    private static final int IS_POST_ONLY = 8;
    private static final int TIME_IN_FORCE = 12;
    private static final int MAX_FLOOR = 16;
    private static final int MIN_QUANTITY = 20;
    private static final int EXPIRE_EPOCH_DAY = 24;
    /** The part of a resting order's LeavesQty that it does not display now. */
    private static final int HIDDEN_QUANTITY = 28;

    /** A record, and about its share of the index. */
    static final int BYTES_PER_ORDER = RECORD_SIZE + 16;

    private final RecordPool records;
    private final HashIndex index;
    private final IntPredicate hasLookupOrder;
    private int lookupOrder;

    OrderExtensions(StateMemory memory) {
        records = new RecordPool(memory, REGION_NAME, RECORD_SIZE);
        index = new HashIndex(memory, REGION_NAME);
        hasLookupOrder = record -> records.getInt(record, ORDER) == lookupOrder;
    }

    /** The other methods need an order that has been added. */
    void addOrder(int order, int orderType) {
        int record = records.allocateRecord();
        records.putInt(record, ORDER, order);
        records.putInt(record, ORDER_TYPE, orderType);
        index.addHandle(Hashing.hash(order), record);
    }

    void removeOrder(int order) {
        int record = findRecord(order);
        index.removeHandle(Hashing.hash(order), record);
        records.freeRecord(record);
    }

    int getOrderType(int order) {
        return records.getInt(findRecord(order), ORDER_TYPE);
    }

    int getTimeInForce(int order) {
        return records.getInt(findRecord(order), TIME_IN_FORCE);
    }

    int getMaxFloor(int order) {
        return records.getInt(findRecord(order), MAX_FLOOR);
    }

    int getHiddenQuantity(int order) {
        return records.getInt(findRecord(order), HIDDEN_QUANTITY);
    }

    void setHiddenQuantity(int order, int quantity) {
        records.putInt(findRecord(order), HIDDEN_QUANTITY, quantity);
    }

    void setTerms(int order, ExtendedTerms terms) {
        int record = findRecord(order);
        records.putInt(record, IS_POST_ONLY, terms.isPostOnly() ? 1 : 0);
        records.putInt(record, TIME_IN_FORCE, terms.timeInForce());
        records.putInt(record, MAX_FLOOR, terms.maxFloor());
        records.putInt(record, MIN_QUANTITY, terms.minQuantity());
        records.putInt(record, EXPIRE_EPOCH_DAY, terms.expireEpochDay());
    }

    ExtendedTerms getTerms(int order) {
        int record = findRecord(order);
        return new ExtendedTerms(
                records.getInt(record, IS_POST_ONLY) != 0,
                records.getInt(record, TIME_IN_FORCE),
                records.getInt(record, MAX_FLOOR),
                records.getInt(record, MIN_QUANTITY),
                records.getInt(record, EXPIRE_EPOCH_DAY));
    }

    private int findRecord(int order) {
        lookupOrder = order;
        int record = index.findHandle(Hashing.hash(order), hasLookupOrder);
        if (record == 0) {
            throw new IllegalStateException("the order with handle " + order + " has no extension record");
        }
        return record;
    }
}
