package io.holdfast.fix.venue;

import static io.holdfast.fix.codec.Frames.ORDER;
import static io.holdfast.fix.codec.Frames.parseMessage;
import static io.holdfast.protocol.sbe.FixVersion.FIX_4_4;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.Frames;
import io.holdfast.fix.codec.SessionRejectReason;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTranslatorTest {
    private final RequestTranslator translator = new RequestTranslator();
    private final UnsafeBuffer buffer = StoredMessages.createBuffer();

    @Test
    void translatesEveryField() {
        int length = translateRequest("G", "97=Y|" + ORDER + "41=A0|59=4|1=ACC|", Reason.NONE);
        OrderRequestDecoder request = StoredMessages.decodeRequest(buffer);

        assertThat(request.sessionId()).isEqualTo(12);
        assertThat(request.sessionEpoch()).isEqualTo(3);
        assertThat(request.inboundSeqNum()).isEqualTo(7);
        assertThat(request.requestType()).isEqualTo(RequestType.REPLACE);
        assertThat(request.refusal()).isEqualTo(Reason.NONE);
        assertThat(request.possDup()).isEqualTo(Flag.FALSE);
        assertThat(request.possResend()).isEqualTo(Flag.TRUE);
        assertThat(request.side()).isEqualTo((byte) '1');
        assertThat(request.orderType()).isEqualTo(OrderType.LIMIT);
        assertThat(request.timeInForce()).isEqualTo(TimeInForce.FILL_OR_KILL);
        assertThat(request.price()).isEqualTo(1_025_000_000);
        assertThat(request.quantity()).isEqualTo(100);
        assertThat(readTexts(request)).isEqualTo("A1/A0/SYM0001/ACC");
        assertThat(request.attributes()).isEmpty();
        assertThat(request.limit()).isEqualTo(length);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
                    D,  54=1|40=1|38=200.00|44=0.000000001|,  NONE
                    D,  54=1|40=2|38=1|,                      INVALID_PRICE
                    D,  54=1|40=2|38=1|44=0.000000001|,       INVALID_PRICE
                    D,  54=1|40=2|38=1|44=184467440738|,      INVALID_PRICE
                    G,  54=1|40=2|38=1|44=-1|,                INVALID_PRICE
                    D,  54=1|40=1|,                           INVALID_QUANTITY
                    D,  54=1|40=1|38=1.5|,                    INVALID_QUANTITY
                    D,  54=1|40=1|38=-1|,                     INVALID_QUANTITY
                    D,  54=1|40=1|38=4294967297|,             INVALID_QUANTITY
                    D,  54=1|40=1|38=18446744073709551617|,   INVALID_QUANTITY
                    D,  54=8|40=1|38=1|,                      SIDE_NOT_BUY_OR_SELL
                    D,  54=1|40=3|38=1|,                      UNSUPPORTED_ORDER_TYPE
                    D,  54=1|40=1|38=1|59=6|,                 UNSUPPORTED_TIME_IN_FORCE
                    D,  54=1|40=1|38=5|110=2|,                UNSUPPORTED_INSTRUCTION
                    D,  54=1|40=1|38=5|111=4|,                UNSUPPORTED_INSTRUCTION
                    D,  54=1|40=1|38=5|99=10|,                UNSUPPORTED_INSTRUCTION
                    D,  54=1|40=1|38=5|432=20300101|,         UNSUPPORTED_INSTRUCTION
                    D,  54=1|40=1|38=5|126=20300101-00:00:00|, UNSUPPORTED_INSTRUCTION
                    D,  54=1|40=1|38=5|18=1 6|,               UNSUPPORTED_INSTRUCTION
                    G,  54=1|40=1|38=5|18=G|,                 UNSUPPORTED_INSTRUCTION
                    G,  54=1|40=1|38=5|18=G|59=4|,            UNSUPPORTED_INSTRUCTION
                    D,  54=1|40=1|38=5|1138=4|,               UNSUPPORTED_INSTRUCTION
                    D,  54=1|40=1|38=5|167=FUT|,              UNSUPPORTED_INSTRUCTION
                    AF, 585=1|55=S|65=WI|,                    UNSUPPORTED_INSTRUCTION
                    H,  54=1|65=WI|,                          NONE
                    D,  54=1|40=1|38=5|1138=5|210=5|386=0|9000=x|627=1|628=HUB|, NONE
                    D,  54=1|40=1|38=5|167=CS|460=5|63=0|423=2|854=0|114=N|121=N|, NONE
                    D,  54=1|40=1|38=5|18=G|110=5|59=4|,      NONE
                    D,  54=1|40=1|38=5|18=1 B|110=1|111=5|99=0|, NONE
                    F,  54=1|38=1.5|,                         NONE
                    q,  530=7|54=2|,                          NONE
                    q,  530=7|54=8|,                          SIDE_NOT_BUY_OR_SELL
                    q,  530=1|,                               UNKNOWN_SYMBOL
                    q,  530=3|,                               UNSUPPORTED_SCOPE
                    AF, 585=1|,                               UNKNOWN_SYMBOL
                    AF, 585=65543|,                           UNSUPPORTED_SCOPE
                    """)
    void storesBusinessFaultAsRefusal(String msgType, String fields, Reason expected) {
        translateRequest(msgType, fields, Reason.NONE);
        assertThat(StoredMessages.decodeRequest(buffer).refusal()).isEqualTo(expected);
    }

    @Test
    void prefersRefusalOfCaller() {
        translateRequest("D", "54=8|", Reason.THROTTLED);
        assertThat(StoredMessages.decodeRequest(buffer).refusal()).isEqualTo(Reason.THROTTLED);
    }

    @ParameterizedTest
    @CsvSource({
        "H, 11=A|55=S|54=1|790=R|, A/R/S/",
        "q, 11=A|530=1|55=S|, A//S/",
        "q, 11=A|530=7|55=[N/A]|, A///",
        "AF, 584=R|585=7|, /R//"
    })
    void storesTextsByRequestType(String msgType, String fields, String expected) {
        translateRequest(msgType, fields, Reason.NONE);
        assertThat(readTexts(StoredMessages.decodeRequest(buffer))).isEqualTo(expected);
    }

    @Test
    void carriesScopeOfRefusedMassCancelToItsReport() {
        translateRequest("q", "11=A|530=3|", Reason.NONE);
        assertThat(new QuickFixOracle().encodeAndValidate(StoredMessages.createRefusal(buffer), FIX_4_4, ""))
                .contains("|530=3|531=0|532=0|");
    }

    @ParameterizedTest
    @CsvSource({"F, 11, 40", "F, 41, 40", "H, 790, 40", "AF, 584, 40", "D, 55, 32", "D, 1, 32", "D, 115, 237"})
    void rejectsTextAboveItsLimit(String msgType, int tag, int maxLength) {
        String field = tag + "=" + "x".repeat(maxLength);

        assertThat(translateRequest(msgType, field + "|", Reason.NONE))
                .isBetween(maxLength, Messages.MAX_REQUEST_LENGTH);
        assertRejected(translateRequest(msgType, field + "x|", Reason.NONE), tag);
    }

    @Test
    void rejectsIdOutsideAscii() {
        assertRejected(translateRequest("D", "11=caf\u00e9|", Reason.NONE), 11);
    }

    @ParameterizedTest
    @CsvSource({
        "'', 0",
        "37=NONE|, 0",
        "37=41|, 41",
        "37=0|, -1",
        "37=-41|, -1",
        "37=X41|, -1",
        "37=99999999999999999999|, -1"
    })
    void translatesOrderId(String field, long expectedOrderId) {
        for (String msgType : List.of("F", "G", "H")) {
            translateRequest(msgType, field, Reason.NONE);
            assertThat(StoredMessages.decodeRequest(buffer).orderId()).isEqualTo(expectedOrderId);
        }
    }

    @ParameterizedTest
    @CsvSource({"D, '', DAY", "G, '', UNCHANGED", "G, 59=0|, DAY"})
    void defaultsTimeInForceOnlyForNewOrder(String msgType, String field, TimeInForce expected) {
        translateRequest(msgType, ORDER + field, Reason.NONE);
        assertThat(StoredMessages.decodeRequest(buffer).timeInForce()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"D", "F", "G", "H", "q", "AF"})
    void carriesRoutingFieldsToAnswerButNotToDropCopy(String msgType) {
        QuickFixOracle oracle = new QuickFixOracle();
        for (FixVersion version : Frames.VERSIONS) {
            translateRequest(
                    msgType, "50=a|57=b|142=c|143=d|115=e|128=f|116=g|129=h|144=i|145=\u00e9|", Reason.THROTTLED);
            DirectBuffer answer = StoredMessages.createRefusal(buffer);

            assertThat(oracle.encodeAndValidate(answer, version, ""))
                    .contains("|57=a|50=b|143=c|142=d|128=e|115=f|129=g|116=h|145=i|144=\u00e9|37=");
            assertThat(oracle.encodeAndValidate(answer, version, "F001S02")).contains(".123|115=F001S02|37=");
        }
    }

    private void assertRejected(int result, int expectedTag) {
        assertThat(result).isEqualTo(RequestTranslator.REJECTED);
        assertThat(translator.getRejectReason()).isEqualTo(SessionRejectReason.VALUE_IS_INCORRECT);
        assertThat(translator.getRefTag()).isEqualTo(expectedTag);
    }

    private int translateRequest(String msgType, String fields, Reason refusal) {
        return translator.translate(parseMessage(msgType, fields), 12, 3, refusal, buffer, 0);
    }

    private static String readTexts(OrderRequestDecoder request) {
        return String.join("/", request.clOrdId(), request.origClOrdId(), request.symbol(), request.account());
    }
}
