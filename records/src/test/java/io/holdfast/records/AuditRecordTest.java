package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.Output;
import io.holdfast.control.operator.StoredMessage;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.ReportEncoder;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class AuditRecordTest {
    private final AuditRecord record = createRecord("a|39=2\n");

    @Test
    void keepsBrokerTextInsideItsFixField() {
        assertThat(record.formatFix())
                .startsWith("8=FIX.4.4|")
                .contains("|35=8|49=VENUE|56=S1|34=9|", "|11=a\\|39=2\\x0a|", "|37=42|", "|44=1.25|")
                .hasLineCount(1);
    }

    @Test
    void findsCurrentAndPreviousClOrdId() {
        assertThat(record.listClOrdIds()).containsExactly("a|39=2\n", "previous");
        assertThat(Output.formatTable(List.of(record.toRow())))
                .containsPattern("a\\|39=2\\? +previous +SYM +account +42");
    }

    @Test
    void printsEveryByteOfUtf8Text() {
        assertThat(createRecord("\u00c3\u0084\\x84").formatFix()).contains("|11=\\xc3\\x84\\\\x84|");
    }

    private static AuditRecord createRecord(String clOrdId) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[512]);
        new ReportEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .execType((byte) '5')
                .ordStatus((byte) '0')
                .side((byte) '1')
                .orderType(OrderType.LIMIT)
                .orderId(42)
                .price(125_000_000)
                .clOrdId(clOrdId)
                .origClOrdId("previous")
                .symbol("SYM")
                .account("account")
                .attributes("");
        SessionIdentities sessions = new SessionIdentities();
        sessions.addIdentity(0, -1, 0, new SessionIdentity("S1", "VENUE", "F", FixVersion.FIX_4_4, false, false));
        return new AuditRecord(sessions, new DelayIndex(), 0, new StoredMessage(9, 4, false, buffer));
    }
}
