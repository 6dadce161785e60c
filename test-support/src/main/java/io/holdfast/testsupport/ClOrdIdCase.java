package io.holdfast.testsupport;

import java.util.List;
import java.util.stream.Stream;

/**
 * A history of one session, after which the ClOrdID K leads to {@code expectedOrderNumber}. The engine, the gateway and the
 * audit each resolve ClOrdIDs from other input, and must agree on every case. Orders are numbered from 1, and 0 is none.
 */
public record ClOrdIdCase(String name, List<Step> steps, int expectedOrderNumber) {
    public static final String METHOD_SOURCE = "io.holdfast.testsupport.ClOrdIdCase#listCases";
    public static final String CL_ORD_ID = "K";

    /** Every history starts with these two orders. All orders are good till cancel. */
    private static final String PREFIX = "NEW_ORDER A ACCEPTED 1, NEW_ORDER B ACCEPTED 2, ";

    /** A name, the expected order, and steps of the form: type, ClOrdID[>OrigClOrdID], response, the response's order. */
    private static final String TABLE = """
            unused                                | 0 | REPLACE L>A ACCEPTED 1
            new order                             | 3 | NEW_ORDER K ACCEPTED 3
            accepted replace                      | 1 | REPLACE K>A ACCEPTED 1
            superseded replace                    | 1 | REPLACE K>A ACCEPTED 1, REPLACE L>K ACCEPTED 1
            accepted cancel                       | 1 | CANCEL K>A ACCEPTED 1
            rejected replace                      | 1 | REPLACE K>A REJECTED 1
            rejected cancel                       | 1 | CANCEL K>A REJECTED 1
            rejected order                        | 0 | NEW_ORDER K REJECTED 0, REPLACE K>A UNAVAILABLE 0
            cancel of an unknown order            | 0 | CANCEL K>Z REJECTED 0, REPLACE K>A UNAVAILABLE 0
            duplicate cancel                      | 1 | REPLACE K>A ACCEPTED 1, CANCEL K>B DUPLICATE 2
            duplicate with 380=4                  | 1 | REPLACE K>A ACCEPTED 1, REPLACE K>B UNAVAILABLE 0
            replace with 380=4                    | 1 | REPLACE K>A UNAVAILABLE 0
            chain with 380=4                      | 2 | REPLACE L>B UNAVAILABLE 0, REPLACE K>L UNAVAILABLE 0
            380=4, then a replace with 380=4      | 1 | REPLACE K>A UNAVAILABLE 0, REPLACE K>B UNAVAILABLE 0
            380=4, then an order with 380=4       | 1 | REPLACE K>A UNAVAILABLE 0, NEW_ORDER K UNAVAILABLE 0
            380=4, then a replace                 | 1 | REPLACE K>A UNAVAILABLE 0, REPLACE K>B DUPLICATE 2
            380=4, then a cancel                  | 1 | REPLACE K>A UNAVAILABLE 0, CANCEL K>B DUPLICATE 2
            380=4, then an order                  | 1 | REPLACE K>A UNAVAILABLE 0, NEW_ORDER K DUPLICATE 1
            380=4 without an order, then 380=4    | 0 | REPLACE K>Z UNAVAILABLE 0, REPLACE K>A UNAVAILABLE 0
            380=4 without an order, then an order | 0 | REPLACE K>Z UNAVAILABLE 0, NEW_ORDER K DUPLICATE 0
            order with 380=4, then an order       | 3 | NEW_ORDER K UNAVAILABLE 0, NEW_ORDER K ACCEPTED 3
            order with 380=4, then a replace      | 2 | NEW_ORDER K UNAVAILABLE 0, REPLACE K>B ACCEPTED 2
            order with 380=4, then 380=4          | 2 | NEW_ORDER K UNAVAILABLE 0, REPLACE K>B UNAVAILABLE 0
            close with an open order              | 1 | REPLACE K>A UNAVAILABLE 0, CLOSE, REPLACE K>B DUPLICATE 2
            close after the order's end           | 0 | REPLACE K>A UNAVAILABLE 0, CANCEL C>A ACCEPTED 1, CLOSE
            reuse after a close                   | 2 | CANCEL K>A ACCEPTED 1, CLOSE, REPLACE K>B UNAVAILABLE 0
            close without an order                | 3 | REPLACE K>Z UNAVAILABLE 0, CLOSE, NEW_ORDER K ACCEPTED 3
            """;

    /** A request, named as in the protocol's RequestType, or the close of the day. */
    public enum StepType {
        NEW_ORDER,
        CANCEL,
        REPLACE,
        CLOSE
    }

    public enum Response {
        ACCEPTED,
        REJECTED,
        /** 103=6 or 102=6. */
        DUPLICATE,
        /** A BusinessMessageReject with 380=4. */
        UNAVAILABLE
    }

    public record Step(StepType type, String clOrdId, String origClOrdId, Response response, int orderNumber) {
        /** Returns the ExecType(150) of the step's report. */
        public byte getExecType() {
            if (response != Response.ACCEPTED) {
                return '8';
            }
            return (byte) (type == StepType.NEW_ORDER ? '0' : type == StepType.CANCEL ? '4' : '5');
        }

        /** Returns the OrdStatus(39) of the step's report. */
        public byte getOrdStatus() {
            return (byte) (orderNumber == 0 ? '8' : getExecType() == '4' ? '4' : '0');
        }
    }

    public static Stream<ClOrdIdCase> listCases() {
        return TABLE.lines()
                .map(line -> line.split(" *\\| *", -1))
                .map(cells -> new ClOrdIdCase(
                        cells[0],
                        Stream.of((PREFIX + cells[2]).split(", ", -1))
                                .map(ClOrdIdCase::parseStep)
                                .toList(),
                        Integer.parseInt(cells[1])));
    }

    @Override
    public String toString() {
        return name;
    }

    private static Step parseStep(String text) {
        String[] words = text.split(" ", -1);
        StepType type = StepType.valueOf(words[0]);
        if (type == StepType.CLOSE) {
            return new Step(type, "", "", Response.ACCEPTED, 0);
        }
        String[] clOrdIds = (words[1] + ">").split(">", -1);
        return new Step(type, clOrdIds[0], clOrdIds[1], Response.valueOf(words[2]), Integer.parseInt(words[3]));
    }
}
