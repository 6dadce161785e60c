package io.holdfast.fix.venue;

import static io.holdfast.fix.venue.StoredMessages.TRANSACT_TIME_NS;
import static io.holdfast.fix.venue.StoredMessages.createBuffer;
import static io.holdfast.fix.venue.StoredMessages.createEmptyReport;
import static io.holdfast.fix.venue.StoredMessages.createFullReport;
import static io.holdfast.protocol.sbe.FixVersion.FIX_4_2;
import static io.holdfast.protocol.sbe.FixVersion.FIX_4_4;
import static io.holdfast.protocol.sbe.FixVersion.FIX_5_0_SP2;
import static io.holdfast.protocol.sbe.ReportKind.CANCEL_REJECT;
import static io.holdfast.protocol.sbe.ReportKind.EXECUTION;
import static io.holdfast.protocol.sbe.ReportKind.MASS_CANCEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.Frames;
import io.holdfast.protocol.sbe.BusinessRejectEncoder;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.PendingNoticeEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import java.util.EnumSet;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.FieldSource;

class ReportEncoderTest {
    private static final String SHORT_TEXT = "\\|58=[^|]{1,63}\\|";

    private final QuickFixOracle oracle = new QuickFixOracle();

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NULL_VAL", "SBE_UNKNOWN"})
    void passesValidationForEveryKindRequestTypeAndVersion(Reason reason) {
        for (FixVersion version : Frames.VERSIONS) {
            for (ReportKind kind : List.of(EXECUTION, CANCEL_REJECT, MASS_CANCEL)) {
                for (RequestType requestType : EnumSet.range(RequestType.NONE, RequestType.MASS_STATUS)) {
                    String empty = encodeMessage(
                            createEmptyReport(kind, requestType, reason).buffer(), version);
                    String dropCopy = oracle.encodeAndValidate(
                            createFullReport(kind, requestType, reason)
                                    .side((byte) 'G')
                                    .buffer(),
                            version,
                            "F001S02");

                    assertThat(empty.contains("|58=")).isEqualTo(reason != Reason.NONE);
                    assertThat(dropCopy).contains("|115=F001S02|");
                }
            }
        }
    }

    @ParameterizedTest
    @FieldSource("io.holdfast.fix.codec.Frames#VERSIONS")
    void writesMandatoryTagsForEveryExecTypeAndOrdStatus(FixVersion version) {
        for (char execType : "0458CFI".toCharArray()) {
            for (char ordStatus : "01248C".toCharArray()) {
                DirectBuffer report = createEmptyReport(EXECUTION, RequestType.NONE, Reason.NONE)
                        .execType((byte) execType)
                        .ordStatus((byte) ordStatus)
                        .buffer();
                assertThat(encodeMessage(report, version))
                        .contains("|37=NONE|", "|11=", "|17=900|", "|150=", "|39=" + ordStatus, "|55=", "|54=")
                        .contains("|38=0|", "|14=0|", "|151=0|", "|6=0|", "|60=");
            }
        }
    }

    @Test
    void writesFill() {
        DirectBuffer fill =
                createFullReport(EXECUTION, RequestType.NONE, Reason.NONE).buffer();

        assertThat(encodeMessage(fill, FIX_4_4))
                .contains("|35=8|")
                .contains("|37=41|11=A2|41=A1|17=900|150=F|39=1|1=ACC|55=SYM|54=2|40=2|44=10.25|59=1|32=20|31=10.26|"
                        + "527=77|38=100|14=30|151=70|6=10.25666667|60=20270107-14:30:00.123|10=");
    }

    @ParameterizedTest
    @CsvSource({"F, 1, 20=0|150=1|39=1", "F, 2, 20=0|150=2|39=2", "I, 4, 20=3|150=4|39=4", "5, 0, 20=0|150=5|39=0"})
    void mapsExecTypeForFix42(char execType, char ordStatus, String expected) {
        DirectBuffer report = createFullReport(EXECUTION, RequestType.NONE, Reason.NONE)
                .execType((byte) execType)
                .ordStatus((byte) ordStatus)
                .buffer();
        assertThat(encodeMessage(report, FIX_4_2)).contains(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "NEW_ORDER, DUPLICATE_CL_ORD_ID, 8, 1, |103=6|",
        "NEW_ORDER, INVALID_QUANTITY, 8, 8, |103=13|",
        "STATUS, UNKNOWN_ORDER, I, 8, |103=5|",
        "STATUS, NONE, I, 1, |11=A2|790=A1|17=",
        "MASS_STATUS, NONE, I, 1, |11=A2|584=A1|912=Y|17="
    })
    void writesAnswerToRequest(RequestType requestType, Reason reason, char execType, char ordStatus, String expected) {
        DirectBuffer report = createFullReport(EXECUTION, requestType, reason)
                .execType((byte) execType)
                .ordStatus((byte) ordStatus)
                .buffer();
        assertThat(encodeMessage(report, FIX_4_4)).contains(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "CANCEL, ORDER_NOT_OPEN, FIX_4_4, 434=1|102=0|",
        "CANCEL, UNKNOWN_ORDER, FIX_4_2, 434=1|102=1|",
        "REPLACE, DUPLICATE_CL_ORD_ID, FIX_4_4, 434=2|102=6|",
        "REPLACE, DUPLICATE_CL_ORD_ID, FIX_4_2, 434=2|102=2|"
    })
    void writesCancelReject(RequestType requestType, Reason reason, FixVersion version, String expected) {
        assertThat(encodeMessage(
                        createFullReport(CANCEL_REJECT, requestType, reason).buffer(), version))
                .contains("|35=9|", "|37=41|11=A2|41=A1|39=1|1=ACC|" + expected);
    }

    @Test
    void writesMassCancelReport() {
        DirectBuffer accepted = createFullReport(MASS_CANCEL, RequestType.MASS_CANCEL, Reason.NONE)
                .buffer();
        DirectBuffer refused = createEmptyReport(MASS_CANCEL, RequestType.MASS_CANCEL, Reason.THROTTLED)
                .buffer();

        assertThat(encodeMessage(accepted, FIX_4_4)).contains("|35=r|", "|37=41|11=A2|530=1|531=1|55=SYM|54=2|");
        assertThat(encodeMessage(accepted, FIX_4_2)).contains("|35=8|", "|37=NONE|11=A2|", "|150=4|");
        assertThat(encodeMessage(refused, FIX_5_0_SP2)).contains("|530=7|531=0|532=99|");
    }

    @ParameterizedTest
    @CsvSource({"NEW_ORDER, A", "CANCEL, 6", "REPLACE, E", "MASS_CANCEL, 6"})
    void writesPendingNotice(RequestType requestType, char expectedStatus) {
        DirectBuffer notice = new PendingNoticeEncoder()
                .wrapAndApplyHeader(createBuffer(), 0, new MessageHeaderEncoder())
                .sessionId(12)
                .sessionEpoch(3)
                .seqNum(456)
                .requestType(requestType)
                .transactTimeNs(TRANSACT_TIME_NS)
                .orderQuantity(100)
                .cumulativeQuantity(30)
                .leavesQuantity(70)
                .clOrdId("A2")
                .buffer();
        for (FixVersion version : Frames.VERSIONS) {
            assertThat(encodeMessage(notice, version))
                    .contains("|37=NONE|11=A2|17=P12-3-456|", "|38=100|14=30|151=70|6=0|60=20270107-14:30:00.123|")
                    .contains("|150=" + expectedStatus + "|39=" + expectedStatus + "|");
        }
    }

    @ParameterizedTest
    @CsvSource({"CLUSTER_UNAVAILABLE, A1, |45=9|372=D|379=A1|380=4|", "UNSUPPORTED_MESSAGE_TYPE, '', |45=9|372=D|380=3|"
    })
    void writesBusinessReject(BusinessRejectReason reason, String refId, String expected) {
        DirectBuffer reject = new BusinessRejectEncoder()
                .wrapAndApplyHeader(createBuffer(), 0, new MessageHeaderEncoder())
                .refSeqNum(9)
                .transactTimeNs(TRANSACT_TIME_NS)
                .reason(reason)
                .refMsgType("D")
                .refId(refId)
                .attributes("")
                .buffer();
        for (FixVersion version : Frames.VERSIONS) {
            assertThat(encodeMessage(reject, version)).contains("|35=j|", "|52=20270107-14:30:00.123|", expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            INVALID_PRICE;           Price(44) is missing, out of range or not a multiple of the tick size
            INVALID_QUANTITY;        OrderQty(38) is missing, out of range or not a multiple of the lot size
            UNSUPPORTED_INSTRUCTION; Unsupported ExecInst(18), StopPx(99), MinQty(110), MaxFloor(111) or expiry (126, 432)
            EXPIRED;                 Request expired while the matching engine was unavailable, and was not executed
            RESENT_UNSEEN;           Resent request was not received in time, and was not executed
            """)
    void keepsLongTextOnlyForReportOfVersion1(Reason reason, String version1Text) {
        MutableDirectBuffer report =
                createFullReport(EXECUTION, RequestType.NEW_ORDER, reason).buffer();
        assertThat(encodeMessage(report, FIX_4_4)).containsPattern(SHORT_TEXT);

        new MessageHeaderEncoder().wrap(report, 0).version(1);

        assertThat(encodeMessage(report, FIX_4_4)).contains("|58=" + version1Text + "|");
    }

    @Test
    void writesRoutingFieldsAndShortTextOfPendingNoticeSinceVersion2() {
        Attributes attributes = new Attributes();
        int length = attributes.encodeFields(Frames.parseMessage("D", "115=CLIENT|"));
        MutableDirectBuffer notice = new PendingNoticeEncoder()
                .wrapAndApplyHeader(createBuffer(), 0, new MessageHeaderEncoder())
                .clOrdId("A2")
                .origClOrdId("")
                .symbol("")
                .account("")
                .putAttributes(attributes.getBuffer(), 0, length)
                .buffer();
        assertThat(encodeMessage(notice, FIX_4_4)).contains("|128=CLIENT|").containsPattern(SHORT_TEXT);

        new MessageHeaderEncoder().wrap(notice, 0).version(1);

        assertThat(encodeMessage(notice, FIX_4_4))
                .contains("|58=Matching engine unavailable; the outcome follows when it is back|")
                .doesNotContain("|128=");
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NULL_VAL", "SBE_UNKNOWN"})
    void writesRoutingFieldsAndShortTextOfBusinessReject(BusinessRejectReason reason) {
        Attributes attributes = new Attributes();
        int length = attributes.encodeFields(Frames.parseMessage("U1", "50=" + "x".repeat(300) + "|116=DESK|"));
        DirectBuffer reject = new BusinessRejectEncoder()
                .wrapAndApplyHeader(createBuffer(), 0, new MessageHeaderEncoder())
                .reason(reason)
                .refMsgType("D")
                .refId("")
                .putAttributes(attributes.getBuffer(), 0, length)
                .buffer();
        assertThat(encodeMessage(reject, FIX_4_4)).contains("|129=DESK|45=").containsPattern(SHORT_TEXT);
    }

    private String encodeMessage(DirectBuffer stored, FixVersion version) {
        return oracle.encodeAndValidate(stored, version, "");
    }
}
