package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;

/** Writes a report of kind MARKET_STATUS. FIX 4.2 has no SecurityList, and gets a SecurityDefinition instead. */
final class MarketStatusWriter {
    /** TradingSessionID(336) of the venue's only trading session. FIX 5.0 calls it "day". */
    private static final char TRADING_SESSION_ID = '1';

    // Values of TradSesStatus(340).
    private static final int SESSION_OPEN = 2;
    private static final int SESSION_CLOSED = 3;

    // Values of SecurityTradingStatus(326).
    private static final int TRADING_HALT = 2;
    private static final int NO_RESUME = 4;
    private static final int RESUME = 3;
    private static final int PRICE_INDICATION = 5;
    private static final int READY_TO_TRADE = 17;
    private static final int NOT_AVAILABLE = 18;
    private static final int UNKNOWN_SECURITY = 20;

    // Values of SecurityRequestResult(560).
    private static final int VALID_REQUEST = 0;
    private static final int UNSUPPORTED_REQUEST = 1;
    private static final int NO_INSTRUMENTS = 2;
    private static final int TEMPORARILY_UNAVAILABLE = 4;

    // Values of SecurityResponseType(323).
    private static final int LIST_RETURNED = 4;
    private static final int REQUEST_REJECTED = 5;
    private static final int NO_MATCH = 6;

    private MarketStatusWriter() {}

    static int getMsgType(ReportDecoder report, FixVersion version) {
        if (report.requestType() == RequestType.SECURITY_LIST) {
            return version == FixVersion.FIX_4_2 ? MsgTypes.SECURITY_DEFINITION : MsgTypes.SECURITY_LIST;
        }
        if (report.reason() != Reason.NONE && report.reason() != Reason.UNKNOWN_SYMBOL) {
            return MsgTypes.BUSINESS_MESSAGE_REJECT;
        }
        return report.requestType() == RequestType.SECURITY_STATUS
                ? MsgTypes.SECURITY_STATUS
                : MsgTypes.TRADING_SESSION_STATUS;
    }

    static void writeReport(FixWriter writer, ReportDecoder report, OrderFields fields, FixVersion version) {
        switch (getMsgType(report, version)) {
            case MsgTypes.TRADING_SESSION_STATUS -> writeTradingSessionStatus(writer, report, fields);
            case MsgTypes.SECURITY_STATUS -> writeSecurityStatus(writer, report, fields);
            case MsgTypes.SECURITY_LIST -> writeSecurityList(writer, report, fields, version);
            case MsgTypes.SECURITY_DEFINITION -> writeSecurityDefinition(writer, report, fields);
            default -> writeBusinessReject(writer, report, fields);
        }
    }

    private static void writeTradingSessionStatus(FixWriter writer, ReportDecoder report, OrderFields fields) {
        boolean isOpen = report.ordStatus() == MarketStatus.OPEN;
        fields.origClOrdId.writeOptional(writer, Tags.TRAD_SES_REQ_ID);
        writer.putChar(Tags.TRADING_SESSION_ID, TRADING_SESSION_ID);
        writer.putFlag(Tags.UNSOLICITED_INDICATOR, isUnsolicited(report));
        writer.putLong(Tags.TRAD_SES_STATUS, isOpen ? SESSION_OPEN : SESSION_CLOSED);
        if (MarketStatus.getNextChangeNs(report) != 0) {
            writer.putTimestamp(
                    isOpen ? Tags.TRAD_SES_CLOSE_TIME : Tags.TRAD_SES_OPEN_TIME, MarketStatus.getNextChangeNs(report));
        }
    }

    private static void writeSecurityStatus(FixWriter writer, ReportDecoder report, OrderFields fields) {
        int status = switch (report.ordStatus()) {
            case MarketStatus.OPEN -> isUnsolicited(report) ? RESUME : READY_TO_TRADE;
            case MarketStatus.HALTED -> TRADING_HALT;
            case MarketStatus.DELISTED -> NO_RESUME;
            case MarketStatus.AUCTION -> PRICE_INDICATION;
            case MarketStatus.CLOSED -> NOT_AVAILABLE;
            default -> UNKNOWN_SECURITY;
        };
        fields.origClOrdId.writeOptional(writer, Tags.SECURITY_STATUS_REQ_ID);
        fields.writeRequiredSymbol(writer);
        writer.putFlag(Tags.UNSOLICITED_INDICATOR, isUnsolicited(report));
        writer.putLong(Tags.SECURITY_TRADING_STATUS, status);
        if (MarketStatus.getLowPrice(report) != 0) {
            writer.putPrice(Tags.HIGH_PX, MarketStatus.getHighPrice(report));
            writer.putPrice(Tags.LOW_PX, MarketStatus.getLowPrice(report));
        }
        writer.putTimestamp(Tags.TRANSACT_TIME, report.transactTimeNs());
    }

    private static void writeSecurityList(
            FixWriter writer, ReportDecoder report, OrderFields fields, FixVersion version) {
        int result = switch (report.reason()) {
            case NONE -> VALID_REQUEST;
            case UNSUPPORTED_SCOPE -> UNSUPPORTED_REQUEST;
            case UNKNOWN_SYMBOL -> NO_INSTRUMENTS;
            default -> TEMPORARILY_UNAVAILABLE;
        };
        writeListHeader(writer, report, fields);
        writer.putLong(Tags.SECURITY_REQUEST_RESULT, result);
        writer.putFlag(Tags.LAST_FRAGMENT, report.lastInResponse() == Flag.TRUE);
        if (result == VALID_REQUEST) {
            writer.putLong(Tags.NO_RELATED_SYM, 1);
            fields.writeRequiredSymbol(writer);
            InstrumentIdentifiers identifiers = MarketStatus.parseIdentifiers(fields.account.getString());
            writeIsin(writer, identifiers);
            // The versions order the members of the group differently.
            if (version == FixVersion.FIX_5_0_SP2) {
                writer.putPrice(Tags.MIN_PRICE_INCREMENT, MarketStatus.getTickSize(report));
                writer.putText(Tags.SECURITY_EXCHANGE, identifiers.mic());
                writer.putLong(Tags.ROUND_LOT, MarketStatus.getLotSize(report));
                writer.putText(Tags.CURRENCY, identifiers.currency());
            } else {
                writer.putText(Tags.SECURITY_EXCHANGE, identifiers.mic());
                writer.putText(Tags.CURRENCY, identifiers.currency());
                writer.putLong(Tags.ROUND_LOT, MarketStatus.getLotSize(report));
            }
        }
    }

    private static void writeSecurityDefinition(FixWriter writer, ReportDecoder report, OrderFields fields) {
        int responseType = switch (report.reason()) {
            case NONE -> LIST_RETURNED;
            case UNKNOWN_SYMBOL -> NO_MATCH;
            default -> REQUEST_REJECTED;
        };
        writeListHeader(writer, report, fields);
        writer.putLong(Tags.SECURITY_RESPONSE_TYPE, responseType);
        fields.symbol.writeOptional(writer, Tags.SYMBOL);
        InstrumentIdentifiers identifiers = MarketStatus.parseIdentifiers(fields.account.getString());
        writeIsin(writer, identifiers);
        writer.putText(Tags.SECURITY_EXCHANGE, identifiers.mic());
        writer.putText(Tags.CURRENCY, identifiers.currency());
    }

    private static void writeIsin(FixWriter writer, InstrumentIdentifiers identifiers) {
        if (!identifiers.isin().isEmpty()) {
            writer.putText(Tags.SECURITY_ID, identifiers.isin());
            writer.putChar(Tags.SECURITY_ID_SOURCE, RequestIdentifiers.ISIN_SOURCE);
        }
    }

    private static void writeListHeader(FixWriter writer, ReportDecoder report, OrderFields fields) {
        fields.origClOrdId.writeRequired(writer, Tags.SECURITY_REQ_ID, OrderFields.NO_ID);
        writer.putLong(Tags.SECURITY_RESPONSE_ID, report.execId());
        writer.putLong(Tags.TOT_NO_RELATED_SYM, MarketStatus.getInstrumentCount(report));
    }

    private static void writeBusinessReject(FixWriter writer, ReportDecoder report, OrderFields fields) {
        int refMsgType = switch (report.requestType()) {
            case STATUS -> MsgTypes.ORDER_STATUS_REQUEST;
            case SECURITY_STATUS -> MsgTypes.SECURITY_STATUS_REQUEST;
            default -> MsgTypes.TRADING_SESSION_STATUS_REQUEST;
        };
        writer.putLong(Tags.REF_SEQ_NUM, report.inboundSeqNum());
        writer.putChar(Tags.REF_MSG_TYPE, (char) refMsgType);
        fields.origClOrdId.writeOptional(writer, Tags.BUSINESS_REJECT_REF_ID);
        writer.putLong(
                Tags.BUSINESS_REJECT_REASON,
                RejectCodes.getBusinessRejectReason(BusinessRejectReason.STORAGE_EXHAUSTED));
        writer.putText(Tags.TEXT, ReportTexts.getText(report.reason()));
    }

    private static boolean isUnsolicited(ReportDecoder report) {
        return report.inboundSeqNum() == 0;
    }
}
