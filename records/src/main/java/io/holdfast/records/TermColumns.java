package io.holdfast.records;

import io.holdfast.control.Output.Row;
import io.holdfast.fix.venue.ExpireDates;
import io.holdfast.fix.venue.RefusedTerms;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import io.holdfast.records.ReportRows.Price;
import java.math.BigDecimal;

/** The columns of an order's terms. A reject that describes no earlier order has those that the broker sent, and null for an unknown one. */
final class TermColumns {
    private static final String ORDER_TYPE = "order_type";
    private static final String TIME_IN_FORCE = "time_in_force";
    private static final String PRICE = "price";
    private static final String ORDER_QUANTITY = "order_quantity";
    private static final byte EXEC_TYPE_REJECTED = '8';

    private TermColumns() {}

    static Row addTerms(Row row, ReportDecoder report) {
        row.addValue(ORDER_TYPE, ReportRows.formatEnum(report.orderType()))
                .addValue(TIME_IN_FORCE, hasTimeInForce(report) ? formatTimeInForce(report) : null)
                .addValue(PRICE, new Price(report.price()))
                .addValue(ORDER_QUANTITY, report.orderQuantity());
        boolean hasTerms = report.requestType() == RequestType.NEW_ORDER || report.requestType() == RequestType.REPLACE;
        if (hasTerms && report.execType() == EXEC_TYPE_REJECTED) {
            // The stored terms are the request's, so they must not be mixed with those of an earlier order.
            boolean mayDescribeEarlierOrder = report.reason() == Reason.DUPLICATE_CL_ORD_ID
                    || (report.requestType() == RequestType.REPLACE && report.orderId() != 0);
            replaceWithSentTerms(
                    row, report, mayDescribeEarlierOrder ? RefusedTerms.NONE : RefusedTerms.readTerms(report));
        }
        return row;
    }

    /** A report without terms has the order type NONE, and DAY as the zero value of its time in force. */
    private static boolean hasTimeInForce(ReportDecoder report) {
        return report.orderType() != OrderType.NONE
                || report.timeInForce() != TimeInForce.DAY
                || report.reason() == Reason.UNSUPPORTED_ORDER_TYPE;
    }

    private static void replaceWithSentTerms(Row row, ReportDecoder report, RefusedTerms terms) {
        if (terms.ordType() != null) {
            row.addValue(ORDER_TYPE, "40=" + terms.ordType());
        }
        if (terms.timeInForce() != null) {
            row.addValue(TIME_IN_FORCE, "59=" + terms.timeInForce());
        }
        if (report.price() == 0) {
            row.addValue(
                    PRICE, terms.price() == null ? null : new Price(new BigDecimal(terms.price()).toPlainString()));
        }
        if (terms.orderQty() != null || report.orderQuantity() == 0) {
            row.addValue(ORDER_QUANTITY, terms.orderQty() == null ? null : new BigDecimal(terms.orderQty()));
        }
    }

    private static String formatTimeInForce(ReportDecoder report) {
        return ExpireDates.findExpireDate(report) == null
                ? ReportRows.formatEnum(report.timeInForce())
                : "good_till_date";
    }
}
