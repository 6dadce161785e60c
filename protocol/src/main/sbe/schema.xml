<?xml version="1.0" encoding="UTF-8"?>
<!--
  The version is the latest cluster version. A released message only gains fields, at the end of its fixed or its
  variable part and with sinceVersion. A node acts on a new field, value or message only once that version is active.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.holdfast.protocol.sbe" id="1" version="6"
                   byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="Text">
      <type name="length" primitiveType="uint8"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="ISO-8859-1"/>
    </composite>
    <composite name="Attributes">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="ISO-8859-1"/>
    </composite>
    <composite name="Payload">
      <type name="length" primitiveType="uint32" maxValue="1048576"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <type name="CloseAnchors" primitiveType="int64" length="16"/>
    <type name="OperatorName" primitiveType="char" length="32"/>
    <type name="Isin" primitiveType="char" length="12"/>
    <type name="Currency" primitiveType="char" length="3"/>
    <type name="Mic" primitiveType="char" length="4"/>
    <!-- A boolean. -->
    <enum name="Flag" encodingType="uint8">
      <validValue name="FALSE">0</validValue>
      <validValue name="TRUE">1</validValue>
    </enum>
    <!-- The protocol version of a FIX session. -->
    <enum name="FixVersion" encodingType="uint8">
      <validValue name="FIX_4_4">0</validValue>
      <validValue name="FIX_4_2">1</validValue>
      <validValue name="FIX_5_0_SP2">2</validValue>
    </enum>
    <!-- NONE marks an unsolicited report on an order. MarketStatus.java says how the last three use the fields of OrderRequest and Report. -->
    <enum name="RequestType" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="NEW_ORDER">1</validValue>
      <validValue name="CANCEL">2</validValue>
      <validValue name="REPLACE">3</validValue>
      <validValue name="STATUS">4</validValue>
      <validValue name="MASS_CANCEL">5</validValue>
      <validValue name="MASS_STATUS">6</validValue>
      <validValue name="TRADING_SESSION_STATUS" sinceVersion="3">7</validValue>
      <validValue name="SECURITY_STATUS" sinceVersion="3">8</validValue>
      <validValue name="SECURITY_LIST" sinceVersion="3">9</validValue>
    </enum>
    <!-- OrdType(40). -->
    <enum name="OrderType" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="MARKET">1</validValue>
      <validValue name="LIMIT">2</validValue>
    </enum>
    <!-- TimeInForce(59). UNCHANGED: a replace without that field. -->
    <enum name="TimeInForce" encodingType="uint8">
      <validValue name="DAY">0</validValue>
      <validValue name="GOOD_TILL_CANCEL">1</validValue>
      <validValue name="IMMEDIATE_OR_CANCEL">2</validValue>
      <validValue name="FILL_OR_KILL">3</validValue>
      <validValue name="UNCHANGED" sinceVersion="2">4</validValue>
      <validValue name="AT_THE_OPENING" sinceVersion="5">5</validValue>
      <validValue name="AT_THE_CLOSE" sinceVersion="5">6</validValue>
    </enum>
    <!-- ExecutionReport, OrderCancelReject, OrderMassCancelReport, or a message on no order, which its requestType selects. -->
    <enum name="ReportKind" encodingType="uint8">
      <validValue name="EXECUTION">0</validValue>
      <validValue name="CANCEL_REJECT">1</validValue>
      <validValue name="MASS_CANCEL">2</validValue>
      <validValue name="MARKET_STATUS" sinceVersion="3">3</validValue>
    </enum>
    <!-- Why a request was refused or an order was cancelled. It selects the reject code and Text(58). -->
    <enum name="Reason" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="UNKNOWN_SYMBOL">1</validValue>
      <validValue name="INSTRUMENT_HALTED">2</validValue>
      <validValue name="INVALID_PRICE">3</validValue>
      <validValue name="INVALID_QUANTITY">4</validValue>
      <validValue name="UNSUPPORTED_SIDE">5</validValue>
      <validValue name="UNSUPPORTED_ORDER_TYPE">6</validValue>
      <validValue name="UNSUPPORTED_TIME_IN_FORCE">7</validValue>
      <validValue name="UNSUPPORTED_SCOPE">8</validValue>
      <validValue name="DUPLICATE_CL_ORD_ID">9</validValue>
      <validValue name="UNKNOWN_ORDER">10</validValue>
      <validValue name="ORDER_NOT_OPEN">11</validValue>
      <validValue name="ORDER_MISMATCH">12</validValue>
      <validValue name="QUANTITY_NOT_ABOVE_FILLED">13</validValue>
      <validValue name="QUANTITY_LIMIT">14</validValue>
      <validValue name="NOTIONAL_LIMIT">15</validValue>
      <validValue name="OPEN_ORDER_LIMIT">16</validValue>
      <validValue name="THROTTLED">17</validValue>
      <validValue name="EXPIRED">18</validValue>
      <validValue name="RESENT_UNSEEN">19</validValue>
      <validValue name="SESSION_DISABLED">20</validValue>
      <validValue name="READ_ONLY_SESSION">21</validValue>
      <validValue name="CAPACITY_EXHAUSTED">22</validValue>
      <validValue name="NO_MATCHING_ORDERS">23</validValue>
      <validValue name="UNFILLED_REMAINDER">24</validValue>
      <validValue name="SELF_TRADE">25</validValue>
      <validValue name="MASS_CANCEL">26</validValue>
      <validValue name="DISCONNECT">27</validValue>
      <validValue name="OPERATOR">28</validValue>
      <validValue name="END_OF_DAY">29</validValue>
      <validValue name="UNSUPPORTED_INSTRUCTION">30</validValue>
      <validValue name="STORAGE_BUDGET" sinceVersion="2">31</validValue>
      <validValue name="ORDER_ID_MISMATCH" sinceVersion="2">32</validValue>
      <validValue name="TIME_IN_FORCE_MISMATCH" sinceVersion="2">33</validValue>
      <validValue name="MASS_STATUS_ABORTED" sinceVersion="2">34</validValue>
      <validValue name="ORDER_REPLACED_LATER" sinceVersion="3">35</validValue>
      <validValue name="BUSINESS_REJECTED" sinceVersion="3" description="A replace that its gateway has answered. It gets no report, and its ClOrdID leads to its order but stays free for reuse">36</validValue>
      <validValue name="STORAGE_REJECTED" sinceVersion="4" description="Sent only by release 0.3.0. Like BUSINESS_REJECTED, but the original gets an unstored answer, and its ClOrdID displaces the previous reusable one of its order">37</validValue>
      <validValue name="VENUE_CLOSED" sinceVersion="3">40</validValue>
      <validValue name="OUTSIDE_PRICE_BAND" sinceVersion="3">41</validValue>
      <validValue name="UNFILLED_IN_PRICE_BAND" sinceVersion="3">42</validValue>
      <validValue name="FIRM_BLOCKED" sinceVersion="3">43</validValue>
      <validValue name="FIRM_NOTIONAL_LIMIT" sinceVersion="3">44</validValue>
      <validValue name="SIDE_NOT_BUY_OR_SELL" sinceVersion="3" description="UNSUPPORTED_SIDE, with a text that includes short sales">46</validValue>
      <validValue name="REGULATORY_FIELDS_LIMIT" sinceVersion="4">47</validValue>
      <validValue name="INSTRUMENT_MISMATCH" sinceVersion="5" description="The ISIN, currency or MIC is not that of the symbol">48</validValue>
      <validValue name="AUCTION_UNCROSSING" sinceVersion="5">49</validValue>
      <validValue name="IMMEDIATE_ORDER_IN_AUCTION" sinceVersion="5">50</validValue>
      <validValue name="POST_ONLY_WOULD_TRADE" sinceVersion="5">71</validValue>
      <validValue name="INSTRUMENT_DELISTED" sinceVersion="5">74</validValue>
      <validValue name="INVALID_MAX_FLOOR" sinceVersion="5">72</validValue>
      <validValue name="ORDER_TERMS_MISMATCH" sinceVersion="5" description="A replace has another ExecInst or MaxFloor than its order">73</validValue>
      <validValue name="FIRM_SUSPENDED" sinceVersion="5">38</validValue>
      <validValue name="TRADE_CANCELLED" sinceVersion="5">60</validValue>
      <validValue name="INSTRUMENT_ADJUSTED" sinceVersion="5">63</validValue>
      <validValue name="FIRM_EXECUTED_LIMIT" sinceVersion="5">61</validValue>
      <validValue name="EXPIRE_DATE_PASSED" sinceVersion="5">64</validValue>
      <validValue name="VOLATILITY_AUCTION" sinceVersion="5">62</validValue>
      <validValue name="FILLED_BY_UNCROSS" sinceVersion="6" description="A running uncross fills the whole order, and the fills follow">65</validValue>
      <validValue name="REFILL_LIMIT" sinceVersion="6" description="The firm's orders have traded through too many refills of icebergs">66</validValue>
      <validValue name="ORDER_NOT_IDENTIFIED" sinceVersion="5" description="A drop copy's status request fits several orders, or its IDs disagree">39</validValue>
      <validValue name="QUARANTINED" sinceVersion="5">80</validValue>
    </enum>
    <!-- How far a replica has got with a request on which the engine has failed. -->
    <enum name="QuarantinePhase" encodingType="uint8">
      <validValue name="FAILED" description="It waits before the entry">0</validValue>
      <validValue name="RETRYING" description="It will apply the entry as it is">1</validValue>
      <validValue name="PROPOSED" description="It waits before the entry, also after a restart">2</validValue>
      <validValue name="DECIDED" description="A marker: every replica refuses the request">3</validValue>
    </enum>
    <!-- Why a gateway refused a message by itself. -->
    <enum name="BusinessRejectReason" encodingType="uint8">
      <validValue name="CLUSTER_UNAVAILABLE">0</validValue>
      <validValue name="UNSUPPORTED_MESSAGE_TYPE">1</validValue>
      <validValue name="THROTTLED">2</validValue>
      <validValue name="STORAGE_EXHAUSTED" sinceVersion="3" description="Never stored.">3</validValue>
      <validValue name="OUTCOME_UNKNOWN" sinceVersion="4"
                  description="A change of a subscription that a matcher may have seen.">4</validValue>
      <validValue name="MALFORMED" sinceVersion="4" description="Replaces a Reject that could not be sent.">5</validValue>
      <validValue name="OVERLOADED" sinceVersion="5">6</validValue>
    </enum>
    <!-- What happens when an incoming order would trade with its own firm. -->
    <enum name="SelfTradePolicy" encodingType="uint8">
      <validValue name="ALLOW">0</validValue>
      <validValue name="CANCEL_INCOMING">1</validValue>
      <validValue name="CANCEL_RESTING">2</validValue>
      <validValue name="CANCEL_BOTH">3</validValue>
    </enum>
    <!-- NONE: no Logon has this logonId. REFUSED_INVALID: answered with a Logout numbered replySeqNum, or closed if that is 0. HANDOVER_PENDING: the owner was asked to close first. -->
    <enum name="LogonOutcome" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="ACCEPTED">1</validValue>
      <validValue name="REFUSED_DISABLED">2</validValue>
      <validValue name="REFUSED_STALE">3</validValue>
      <validValue name="REFUSED_INVALID" sinceVersion="2">4</validValue>
      <validValue name="HANDOVER_PENDING" sinceVersion="2">5</validValue>
      <validValue name="RESUBMIT" sinceVersion="4"
                  description="Nothing has changed, and the gateway continues with the step OPEN">6</validValue>
      <validValue name="REFUSED_RESET_DUE" sinceVersion="4"
                  description="The Logon continues the numbers from before a scheduled reset">7</validValue>
      <validValue name="REFUSAL_PENDING" sinceVersion="4"
                  description="Only in version 4: the Logon is invalid, and the session's owner is asked to number its Logout">8</validValue>
    </enum>
    <enum name="LogonStep" encodingType="uint8">
      <validValue name="SINGLE" description="An accepted Logon is final at once, as before version 4">0</validValue>
      <validValue name="CHECK" description="The outcome is a refusal or RESUBMIT">1</validValue>
      <validValue name="OPEN" description="An accepted Logon is provisional until its ResolveLogon">2</validValue>
    </enum>
    <enum name="LogonResolution" encodingType="uint8">
      <validValue name="ANSWERED" description="The Logon's gateway has released the reply">0</validValue>
      <validValue name="ABANDONED" description="The Logon's gateway will never write the reply">1</validValue>
      <validValue name="DECLINED" description="The Logon contradicts the exact numbers of the session's owner. In version 4, the previous record numbers the Logout">2</validValue>
      <validValue name="REPLYING" description="The Logon's gateway writes the reply once it learns of this commit">3</validValue>
    </enum>
    <!-- The state that holdfast status prints. -->
    <enum name="NodeState" encodingType="uint8">
      <validValue name="RECOVERING">0</validValue>
      <validValue name="FOLLOWER">1</validValue>
      <validValue name="CANDIDATE">2</validValue>
      <validValue name="LEADER">3</validValue>
      <validValue name="READY">4</validValue>
      <validValue name="NO_LEADER">5</validValue>
      <validValue name="LEARNER" sinceVersion="5">6</validValue>
    </enum>
    <!-- NOT_YET: this replica lags or recovers; ask again or elsewhere. -->
    <enum name="FetchStatus" encodingType="uint8">
      <validValue name="OK">0</validValue>
      <validValue name="NOT_YET">1</validValue>
      <validValue name="STALE_EPOCH">2</validValue>
    </enum>
    <!-- What an operator can make an instrument do. -->
    <enum name="InstrumentPhase" encodingType="uint8" sinceVersion="5">
      <validValue name="CONTINUOUS">0</validValue>
      <validValue name="HALTED">1</validValue>
      <validValue name="AUCTION">2</validValue>
      <validValue name="CLOSING_AUCTION">3</validValue>
    </enum>
    <!-- OPENING also reopens after a halt. -->
    <enum name="AuctionKind" encodingType="uint8" sinceVersion="5">
      <validValue name="NONE">0</validValue>
      <validValue name="OPENING">1</validValue>
      <validValue name="CLOSING">2</validValue>
      <validValue name="VOLATILITY">3</validValue>
    </enum>
    <!-- The result of an operator command. -->
    <enum name="CommandOutcome" encodingType="uint8">
      <validValue name="OK">0</validValue>
      <validValue name="NOT_LEADER">1</validValue>
      <validValue name="NOT_FOUND">2</validValue>
      <validValue name="INVALID">3</validValue>
      <validValue name="CONFLICT">4</validValue>
      <validValue name="FORBIDDEN" sinceVersion="3" description="The operator has the read-only role">5</validValue>
      <validValue name="STALE_REVISION" sinceVersion="4" description="The definitions changed after the command read them">16</validValue>
    </enum>
    <!-- Why a DefineSession or DefineInstrument is refused. IDENTITY: the FIX version or the venue's CompID. -->
    <enum name="DefinitionConflict" encodingType="uint8" sinceVersion="2">
      <validValue name="NONE">0</validValue>
      <validValue name="INVALID">1</validValue>
      <validValue name="CAPACITY">2</validValue>
      <validValue name="TICK_SIZE_WITH_ORDERS">3</validValue>
      <validValue name="FIRM_WITH_ORDERS">4</validValue>
      <validValue name="DROP_COPY_WITH_ORDERS">5</validValue>
      <validValue name="IDENTITY_WITH_ORDERS">6</validValue>
      <validValue name="IDENTITY_WHILE_LOGGED_ON">7</validValue>
      <validValue name="FIRM_LETTER_CASE" sinceVersion="3">8</validValue>
      <validValue name="SCOPE_WITH_COPIES" sinceVersion="4">20</validValue>
      <validValue name="DROP_COPY_LOGGED_ON" sinceVersion="4">21</validValue>
      <validValue name="DROP_COPY_WITH_OWN_REPORTS" sinceVersion="4">22</validValue>
      <validValue name="ORDERS_OF_THE_DAY" sinceVersion="6">23</validValue>
      <validValue name="FIRM_WITH_REPORTS" sinceVersion="6">24</validValue>
      <validValue name="FIRM_BLOCKED" sinceVersion="6">25</validValue>
    </enum>
  </types>

  <!-- ===== Requests: the items of a RequestBatch. One with a stale sessionEpoch uses up its number and does nothing. ===== -->

  <!-- Ignored if inboundSeqNum is below the nextInboundSeqNum of the session; otherwise it raises that number. -->
  <sbe:message name="OrderRequest" id="1">
    <field name="sessionId" id="1" type="int32"/>
    <field name="sessionEpoch" id="2" type="int32"/>
    <field name="inboundSeqNum" id="3" type="int64"/>
    <field name="requestType" id="4" type="RequestType"/>
    <field name="refusal" id="5" type="Reason"
           description="Not NONE: the engine refuses the request for this reason, unless its ClOrdID is a repeat. An EXPIRED STATUS or MASS_STATUS gets no report. From version 3, a STATUS or CANCEL with STORAGE_BUDGET is applied, and its answer is stored only if it cancels an order."/>
    <field name="possDup" id="6" type="Flag"/>
    <field name="possResend" id="7" type="Flag"/>
    <field name="side" id="8" type="char"
           description="Side(54), or 0 for both sides in a mass request"/>
    <field name="orderType" id="9" type="OrderType"/>
    <field name="timeInForce" id="10" type="TimeInForce"/>
    <field name="price" id="11" type="int64"
           description="In units of 1e-8, or 0 if absent"/>
    <field name="quantity" id="12" type="int64"
           description="0 if absent or unrepresentable"/>
    <field name="orderId" id="17" type="int64" sinceVersion="2"
           description="OrderID(37) of a cancel, replace or status request: 0 if absent, -1 if the venue cannot have issued it"/>
    <field name="receipt" id="40" type="int64" sinceVersion="3"
           description="When and where the request was received, as Receipt.java packs it"/>
    <data name="clOrdId" id="13" type="Text"
           description="At most 40 bytes"/>
    <data name="origClOrdId" id="14" type="Text"
           description="At most 40 bytes. For STATUS it holds OrdStatusReqID(790), for MASS_STATUS MassStatusReqID(584)."/>
    <data name="symbol" id="15" type="Text"
           description="At most 32 bytes, empty for all symbols in a mass request"/>
    <data name="account" id="16" type="Text"
           description="At most 32 bytes"/>
    <data name="attributes" id="30" type="Attributes" sinceVersion="2"
           description="FIX fields that the answers echo, as AttributeFormat.java lays them out"/>
  </sbe:message>

  <!-- Takes ownership of a FIX session and reserves the MsgSeqNum of the reply. The result is read from SessionState. -->
  <sbe:message name="Logon" id="2">
    <field name="sessionId" id="1" type="int32"/>
    <field name="logonId" id="2" type="int64"
           description="Unique per attempt"/>
    <field name="inboundSeqNum" id="3" type="int64"/>
    <field name="sendingTimeNs" id="4" type="int64"/>
    <field name="reset" id="5" type="Flag"/>
    <field name="nextExpectedSeqNum" id="6" type="int64" sinceVersion="2"
           description="NextExpectedMsgSeqNum(789), or 0"/>
    <field name="invalid" id="7" type="Flag" sinceVersion="2"
           description="The gateway found a problem, and needs only the number of its Logout"/>
    <field name="awaitsHandover" id="8" type="Flag" sinceVersion="2"
           description="Ask the owner to close the session instead of skipping its lease"/>
    <field name="awaitsHeldRequests" id="9" type="Flag" sinceVersion="3"
           description="HANDOVER_PENDING is the outcome if the last connection may have uncommitted held requests"/>
    <field name="step" id="10" type="LogonStep" sinceVersion="4"/>
    <field name="directoryVersion" id="11" type="int64" sinceVersion="4"
           description="Of the definitions with which the gateway has authenticated the Logon. Not read with the step SINGLE"/>
    <field name="firstAttemptSeqNum" id="20" type="int64" sinceVersion="4"
           description="Read only in version 4: the MsgSeqNum of the first of the failed Logons that directly precede this one, or 0"/>
    <field name="firstAttemptTimeNs" id="21" type="int64" sinceVersion="4" description="The SendingTime of that Logon"/>
  </sbe:message>
  <sbe:message name="ResolveLogon" id="8" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
    <field name="logonId" id="2" type="int64"/>
    <field name="resolution" id="3" type="LogonResolution"/>
  </sbe:message>

  <!-- Sent only by release 0.3.0. Authenticated Logons with rising numbers have failed on a session with a scheduled reset. -->
  <sbe:message name="LogonSeries" id="17" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
    <field name="firstSeqNum" id="2" type="int64"/>
    <field name="firstTimeNs" id="3" type="int64" description="The SendingTime of the first Logon"/>
    <field name="lastSeqNum" id="4" type="int64"/>
  </sbe:message>

  <!-- Numbers the reports through reportIndex, then one local message if seqNum is not 0. With seqNum 0 it is a watermark. A repeat changes nothing. -->
  <sbe:message name="SequenceRecord" id="3">
    <field name="sessionId" id="1" type="int32"/>
    <field name="sessionEpoch" id="2" type="int32"/>
    <field name="seqNum" id="3" type="int64"/>
    <field name="reportIndex" id="4" type="int64"/>
    <field name="nextInboundSeqNum" id="5" type="int64"
           description="Every lower inbound number has a durable outcome"/>
    <field name="deliveredReportIndex" id="6" type="int64"
           description="Every report through this index was written to the socket of the broker"/>
    <field name="closesSession" id="7" type="Flag"
           description="The connection has ended and the owner will number nothing more in this epoch"/>
    <field name="pendingStatus" id="9" type="char" sinceVersion="2"
           description="Not 0: the report at reportIndex was sent with this OrdStatus(39)"/>
    <field name="reconnectTimeoutS" id="10" type="uint16" sinceVersion="3"
           description="Before cluster version 4, read only with closesSession. Not 0: an operator asked for the Logout, and cancel-on-disconnect waits this long"/>
    <field name="deliveredSeqNum" id="11" type="int64" sinceVersion="3"
           description="Every stored message through this MsgSeqNum was written to the socket of the broker"/>
    <field name="outagePhase" id="20" type="int32" sinceVersion="4"
           description="Rises within an epoch. While it is odd, the owner sends no report beyond reportIndex"/>
    <field name="confirmedReportIndex" id="21" type="int64" sinceVersion="5"
           description="The broker has shown that it has read every report through this index"/>
    <field name="confirmedSeqNum" id="22" type="int64" sinceVersion="5"
           description="The same for every stored message through this MsgSeqNum"/>
    <field name="firstRefusedSeqNum" id="80" type="int64" sinceVersion="5"
           description="Above 0: the inbound number for the lowest of refusedBits"/>
    <field name="refusedBits" id="81" type="int64" sinceVersion="5"
           description="The inbound numbers above nextInboundSeqNum whose rejects the body has. Their resends get no further answer"/>
    <field name="unconfirmedSinceNs" id="82" type="int64" sinceVersion="6"
           description="Above 0: no unconfirmed message of this connection has an earlier SendingTime"/>
    <data name="body" id="8" type="Payload"
           description="Empty for a session message, else a PendingNotice, BusinessReject or ResponseBlock. With closesSession, empty or an OutputSummary"/>
  </sbe:message>

  <!-- Sent only by release 0.3.0. Precedes a watermark or the closing record. It shows whether the broker has used its connection after a refused Logon. -->
  <sbe:message name="InboundTime" id="16" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
    <field name="sessionEpoch" id="2" type="int32"/>
    <field name="sendingTimeNs" id="3" type="int64" description="Of the last message that the owner has read"/>
  </sbe:message>

  <!-- The gateway has fsynced this mark. A later RegisterClient with a lower one has an old disk. -->
  <sbe:message name="JournalMark" id="4">
    <field name="mark" id="1" type="int64"/>
  </sbe:message>

  <!-- Precedes the closing record of a session with max_orders_per_second. A matcher sends the last one before each SessionState. -->
  <sbe:message name="OrderRateState" id="15" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
    <field name="emptyTimeNs" id="2" type="int64"
           description="The epoch time from which the session's token bucket has refilled from 0, by its gateway's clock"/>
  </sbe:message>

  <!-- Cancels the open orders of a session that a gateway logs out, because its firm's refusals would exceed a storage budget. -->
  <sbe:message name="SuspendSession" id="320" sinceVersion="5">
    <field name="sessionId" id="1" type="int32"/>
    <field name="sessionEpoch" id="2" type="int32" description="The record is ignored after a later Logon of the session"/>
  </sbe:message>

  <!-- The broker has rejected a message for its SendingTime, so the next Logon repeats the unconfirmed messages. -->
  <sbe:message name="RepeatMessages" id="18" sinceVersion="6">
    <field name="sessionId" id="1" type="int32"/>
    <field name="sessionEpoch" id="2" type="int32" description="The record is ignored after a later Logon of the session"/>
    <field name="firstSeqNum" id="3" type="int64" description="The broker has handled the messages below it"/>
  </sbe:message>

  <!-- Replaces an abandoned request under the same number. -->
  <sbe:message name="NoOperation" id="5">
  </sbe:message>

  <!-- An OrderRequest that got a pending notice, or a replace that got 380=4. It is applied once, whatever the session's epoch and whoever submits it. -->
  <sbe:message name="HeldRequest" id="6" sinceVersion="2">
    <field name="logonId" id="1" type="int64"
           description="Of the connection that received the request"/>
    <field name="firstSeqNum" id="2" type="int64"
           description="No inbound number from this one up to the request's own was held. 0 for a replace that was refused under overload, which has no position among the held requests"/>
    <field name="orderId" id="4" type="int64" sinceVersion="3"
           description="OrderID(37) of the notice, or 0. The request reaches no other order. From cluster version 6, -1 if its broker has left without a response"/>
    <field name="isClOrdIdInUse" id="5" type="Flag" sinceVersion="4"
           description="A refused request is a duplicate, unless it follows a close that its gateway had not seen"/>
    <data name="request" id="3" type="Payload"/>
  </sbe:message>

  <!-- ===== Commands: a log entry is a sequence of them, each behind an int32 length. ===== -->

  <!-- Request n is applied only if n is the last applied number plus 1. Numbers start at 1 in each client epoch. -->
  <sbe:message name="RequestBatch" id="20">
    <field name="clientId" id="1" type="int32"
           description="The gateway index, or -1 for HeldRequests that the leader proposes, which have no numbers"/>
    <field name="clientEpoch" id="2" type="int32"/>
    <field name="firstRequestNumber" id="3" type="int64"
           description="If clientId is -1, the ageNs of the CommitHeldCopies instead, or 0. That changes no state"/>
    <data name="requests" id="4" type="Payload"
           description="Requests, each behind an int32 length"/>
  </sbe:message>

  <!-- Raises the client epoch, unless incarnation is the one already registered. -->
  <sbe:message name="RegisterClient" id="21">
    <field name="clientId" id="1" type="int32"/>
    <field name="incarnation" id="2" type="int64"
           description="Random for each gateway process"/>
    <field name="journalMark" id="3" type="int64"
           description="0 for an empty or corrupt journal"/>
  </sbe:message>

  <!-- The leader has not heard this gateway within its timeout. Fires cancel-on-disconnect and fences nothing. -->
  <sbe:message name="ClientLost" id="22">
    <field name="clientId" id="1" type="int32"/>
    <field name="clientEpoch" id="2" type="int32"/>
  </sbe:message>

  <!-- Carries log time and one step of background work. -->
  <sbe:message name="Tick" id="23">
  </sbe:message>

  <!-- Adds or updates the session with this senderCompId. A limit of 0 means none. -->
  <sbe:message name="DefineSession" id="24">
    <field name="fileFingerprint" id="1" type="int64"
           description="Hash of the CSV row, or 0 from an operator command. A row whose fingerprint is already stored changes nothing."/>
    <field name="fixVersion" id="2" type="FixVersion"/>
    <field name="enabled" id="3" type="Flag"/>
    <field name="dropCopy" id="4" type="Flag"/>
    <field name="cancelOnDisconnect" id="5" type="Flag"/>
    <field name="resetAtEndOfDay" id="6" type="Flag"/>
    <field name="selfTradePolicy" id="7" type="SelfTradePolicy"/>
    <field name="maxOrdersPerSecond" id="8" type="int32"/>
    <field name="maxCancelsPerSecond" id="9" type="int32"/>
    <field name="maxOpenOrders" id="10" type="int32"/>
    <field name="maxOrderQuantity" id="11" type="int64"/>
    <field name="maxOrderNotional" id="12" type="int64"
           description="In whole currency units"/>
    <field name="statusMessages" id="18" type="Flag" sinceVersion="3"
           description="The session gets every open, close, halt and resumption without a subscription"/>
    <field name="venueWide" id="40" type="Flag" sinceVersion="3"
           description="A drop copy that gets the reports of every firm"/>
    <field name="mifidFields" id="41" type="Flag" sinceVersion="5"
           description="The session's reports have the MiFID II fields, which stock dictionaries lack"/>
    <field name="tradesOnly" id="453" type="Flag" sinceVersion="5" description="A drop copy that gets only fills and trade cancels"/>
    <data name="senderCompId" id="13" type="Text"/>
    <data name="targetCompId" id="14" type="Text"/>
    <data name="firm" id="15" type="Text"/>
    <data name="username" id="16" type="Text"/>
    <data name="passwordHash" id="17" type="Text"/>
  </sbe:message>

  <!-- Adds or updates the instrument with this symbol. Prices are in units of 1e-8. -->
  <sbe:message name="DefineInstrument" id="25">
    <field name="fileFingerprint" id="1" type="int64"/>
    <field name="tickSize" id="2" type="int64"/>
    <field name="lotSize" id="3" type="int64"/>
    <field name="minPrice" id="4" type="int64"/>
    <field name="maxPrice" id="5" type="int64"/>
    <field name="maxQuantity" id="6" type="int64"/>
    <field name="halted" id="7" type="Flag"/>
    <field name="bandBasisPoints" id="9" type="int32" sinceVersion="3"
           description="How far from the reference price an order may trade, or 0 for no band"/>
    <field name="referencePrice" id="10" type="int64" sinceVersion="3"
           description="A changed value replaces the price of the last trade"/>
    <field name="resetsReferencePrice" id="11" type="Flag" sinceVersion="5"
           description="Whether an unchanged referencePrice does so too"/>
    <field name="activeReferencePrice" id="12" type="int64" sinceVersion="5"
           description="Only in a listing: the reference price in force, or 0 for none"/>
    <field name="isReferencePriceCarriedOver" id="13" type="Flag" sinceVersion="5"
           description="Only in a listing: whether activeReferencePrice was set before the last close"/>
    <field name="isin" id="14" type="Isin" sinceVersion="5" description="Empty if the instrument has none, like the next two"/>
    <field name="currency" id="15" type="Currency" sinceVersion="5"/>
    <field name="mic" id="16" type="Mic" sinceVersion="5"/>
    <field name="auctionKind" id="17" type="AuctionKind" sinceVersion="5" description="Only in a listing"/>
    <field name="auctionEndTimeNs" id="18" type="int64" sinceVersion="5" description="Only in a listing of an auction: see AuctionTimes.java"/>
    <field name="staticBandBasisPoints" id="453" type="int32" sinceVersion="5"
           description="A trade further from the static reference price starts a volatility auction. 0 for no such band"/>
    <field name="volatilityAuctionS" id="454" type="int32" sinceVersion="5"/>
    <field name="staticReferencePrice" id="455" type="int64" sinceVersion="5" description="Only in a listing"/>
    <field name="cancelsOrders" id="456" type="Flag" sinceVersion="5" description="The instrument's open orders are cancelled first"/>
    <field name="delisted" id="467" type="Flag" sinceVersion="5" description="Implies halted and cancelsOrders"/>
    <data name="symbol" id="8" type="Text"/>
    <data name="tickTable" id="457" type="Payload" sinceVersion="5" description="As TickTable.java lays it out"/>
    <data name="reason" id="458" type="Text" sinceVersion="5" description="The operator's, for the history"/>
  </sbe:message>

  <!-- Venue-wide settings. The first one ends the initial import, after which gateways are served. -->
  <sbe:message name="DefineVenue" id="26">
    <field name="sequenceLease" id="1" type="int64"
           description="How many local messages an owner may send without a commit"/>
    <field name="scheduleFingerprint" id="2" type="int64"
           description="Identifies the daily close, 0 for none. A change voids the scheduled closes before it"/>
    <field name="reportRetentionNs" id="3" type="int64" sinceVersion="2"
           description="How long after its close a trading day can be resent at least"/>
    <field name="closeAnchorsNs" id="4" type="CloseAnchors" sinceVersion="3"
           description="Rising times of closes, then zeros. Each repeats every 24 hours until the next"/>
    <field name="configTimeNs" id="5" type="int64" sinceVersion="4"
           description="When the proposing matcher read these settings, in the agreed time"/>
    <field name="closeDateShiftS" id="453" type="int32" sinceVersion="5"
           description="Added to the time of a scheduled close, it gives about noon UTC of the day's trading date"/>
  </sbe:message>

  <!-- Ends the trading day. A scheduled close at or before the last one changes nothing. -->
  <sbe:message name="CloseDay" id="27">
    <field name="scheduledTimeNs" id="1" type="int64"
           description="0 from an operator"/>
  </sbe:message>

  <!-- Cancels every open order of a firm. -->
  <sbe:message name="CancelFirmOrders" id="28">
    <data name="firm" id="1" type="Text"/>
  </sbe:message>

  <!-- Sets the numbers of a session that is not logged on. 0 leaves a number as it is. -->
  <sbe:message name="SetSequenceNumbers" id="29">
    <field name="sessionId" id="1" type="int32"/>
    <field name="nextInboundSeqNum" id="2" type="int64"/>
    <field name="nextOutboundSeqNum" id="3" type="int64"/>
  </sbe:message>

  <!-- Wraps one other command, so that the leader can answer with a CommandResult once it is applied. -->
  <sbe:message name="OperatorCommand" id="30">
    <field name="commandId" id="1" type="int64"/>
    <field name="operatorName" id="3" type="OperatorName" sinceVersion="3" description="The leader sets it from the link's credential"/>
    <field name="expectedRevision" id="4" type="int64" sinceVersion="4"
           description="The revision of the definitions that the operator has read. Checked only if nextRevision is positive"/>
    <field name="nextRevision" id="5" type="int64" sinceVersion="4"
           description="Their revision once the payload has changed them, or 0 for any higher one"/>
    <field name="requestId" id="6" type="int64" sinceVersion="5"
           description="If positive, a repeat with the same value changes nothing and gets the first result"/>
    <data name="payload" id="2" type="Payload"/>
  </sbe:message>

  <!-- The running report checksum of the leader after an earlier entry. It starts a round of ChecksumVote, after which a replica that differs stops. -->
  <sbe:message name="VerifyChecksum" id="31">
    <field name="logIndex" id="1" type="int64"/>
    <field name="checksum" id="2" type="int64"/>
  </sbe:message>

  <!-- The rules and formats of this cluster version apply from here on. A version that is not higher changes nothing. -->
  <sbe:message name="ActivateVersion" id="32" sinceVersion="2">
    <field name="clusterVersion" id="1" type="int32"/>
  </sbe:message>

  <!-- Adds DefineSession, DefineInstrument, DefineFirm and DefineCalendar items to a change set, without effect. Row 0 starts a new set and drops the previous one. -->
  <sbe:message name="StageDefinitions" id="33" sinceVersion="2">
    <field name="changeSetId" id="1" type="int64"/>
    <field name="firstRowIndex" id="2" type="int32"/>
    <data name="rows" id="3" type="Payload"/>
  </sbe:message>

  <!-- Applies every staged row, or none. -->
  <sbe:message name="CommitDefinitions" id="34" sinceVersion="2">
    <field name="changeSetId" id="1" type="int64"/>
    <field name="rowCount" id="2" type="int32"/>
  </sbe:message>

  <!-- A session whose retained reports reach this count gets no new order or replace. -->
  <sbe:message name="SetStorageQuota" id="35" sinceVersion="2">
    <field name="maxReportCount" id="1" type="int64"
           description="0 restricts every session, and the largest int64 none"/>
  </sbe:message>

  <!-- Ends the queued mass status and SecurityList requests of a session that a storage budget restricts. -->
  <sbe:message name="RefuseStatusJobs" id="39" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
  </sbe:message>

  <!-- Tells every matcher that the leader has suspended the session's firm. It cancels the session's orders unless a gateway serves it. -->
  <sbe:message name="ConfirmSuspension" id="321" sinceVersion="5">
    <field name="sessionId" id="1" type="int32"/>
  </sbe:message>

  <!-- A row of a change set that sets a firm's limits. A limit of 0 means none. -->
  <sbe:message name="DefineFirm" id="50" sinceVersion="3">
    <field name="maxOpenNotional" id="1" type="int64"
           description="In whole currency units"/>
    <field name="maxExecutedNotional" id="453" type="int64" sinceVersion="5" description="Likewise, for one trading day"/>
    <data name="firm" id="2" type="Text"/>
  </sbe:message>

  <!-- A row of a change set that replaces the opening hours. TradingCalendar.java lays out its fields. -->
  <sbe:message name="DefineCalendar" id="51" sinceVersion="3">
    <data name="periods" id="1" type="Payload"/>
    <data name="utcOffsets" id="2" type="Payload"/>
    <data name="auctions" id="453" type="Payload" sinceVersion="5"/>
  </sbe:message>

  <!-- The kill switch: refuses a firm's new orders and cancels its open ones, or accepts its orders again. -->
  <sbe:message name="SetFirmBlocked" id="52" sinceVersion="3">
    <field name="blocked" id="1" type="Flag"/>
    <data name="firm" id="2" type="Text"/>
  </sbe:message>

  <!-- Frees the status answers and refusals that a firm, whose sessions must all be disabled, has received on the open day. -->
  <sbe:message name="PurgeFirmReports" id="58" sinceVersion="3">
    <data name="firm" id="1" type="Text"/>
  </sbe:message>

  <!-- Stands in an archive for a report that a PurgeFirmReports has freed. -->
  <sbe:message name="PurgedReport" id="59" sinceVersion="3">
    <field name="sessionId" id="1" type="int32" description="The session that received it"/>
  </sbe:message>

  <!-- ===== Stored messages: all that is needed to encode a FIX application message. ===== -->

  <!-- A report computed by every replica. Prices are in units of 1e-8. -->
  <sbe:message name="Report" id="40">
    <field name="sessionId" id="1" type="int32"
           description="The session that owns the order, also in a drop copy"/>
    <field name="inboundSeqNum" id="2" type="int64"
           description="Of the request that this report answers first, else 0. Negated if an earlier connection held it"/>
    <field name="kind" id="3" type="ReportKind"/>
    <field name="requestType" id="4" type="RequestType"/>
    <field name="reason" id="5" type="Reason"/>
    <field name="execType" id="6" type="char"
           description="ExecType(150) as in FIX 4.4"/>
    <field name="ordStatus" id="7" type="char"/>
    <field name="side" id="8" type="char"/>
    <field name="orderType" id="9" type="OrderType"/>
    <field name="timeInForce" id="10" type="TimeInForce"/>
    <field name="lastInResponse" id="11" type="Flag"
           description="LastRptRequested(912)"/>
    <field name="orderId" id="12" type="int64"
           description="0 if no order exists"/>
    <field name="execId" id="13" type="int64"/>
    <field name="tradeId" id="14" type="int64"
           description="0 unless a fill"/>
    <field name="transactTimeNs" id="15" type="int64"/>
    <field name="price" id="16" type="int64"/>
    <field name="orderQuantity" id="17" type="int64"/>
    <field name="cumulativeQuantity" id="18" type="int32"/>
    <field name="leavesQuantity" id="19" type="int32"/>
    <field name="lastQuantity" id="20" type="int32"/>
    <field name="lastPrice" id="21" type="int64"
           description="The answer to a request is never a fill, so since version 3 it has the request's receipt here"/>
    <field name="averagePrice" id="22" type="int64"/>
    <data name="clOrdId" id="23" type="Text"/>
    <data name="origClOrdId" id="24" type="Text"
           description="Or the echoed request ID, as in OrderRequest"/>
    <data name="symbol" id="25" type="Text"/>
    <data name="account" id="26" type="Text"/>
    <data name="attributes" id="30" type="Attributes" sinceVersion="2"/>
    <data name="tradeFields" id="453" type="Text" sinceVersion="5"
          description="As TradeFields.java lays it out. Other reports than those of a trade keep the header's version 2, and lack it"/>
  </sbe:message>

  <!-- An ExecutionReport with 150=A, 6 or E. Its ExecID is made of sessionId, sessionEpoch and seqNum. -->
  <sbe:message name="PendingNotice" id="41">
    <field name="sessionId" id="1" type="int32"/>
    <field name="sessionEpoch" id="2" type="int32"/>
    <field name="seqNum" id="3" type="int64"/>
    <field name="requestType" id="4" type="RequestType"/>
    <field name="side" id="5" type="char"/>
    <field name="ordStatus" id="6" type="char"/>
    <field name="orderId" id="7" type="int64"/>
    <field name="transactTimeNs" id="8" type="int64"/>
    <field name="orderQuantity" id="9" type="int64"/>
    <field name="cumulativeQuantity" id="10" type="int32"/>
    <field name="leavesQuantity" id="11" type="int32"/>
    <field name="averagePrice" id="12" type="int64"/>
    <field name="epochFloor" id="40" type="int32" sinceVersion="4" description="That of SessionState. If positive, it is part of the ExecID"/>
    <data name="clOrdId" id="13" type="Text"/>
    <data name="origClOrdId" id="14" type="Text"/>
    <data name="symbol" id="15" type="Text"/>
    <data name="account" id="16" type="Text"/>
    <data name="attributes" id="30" type="Attributes" sinceVersion="2"/>
  </sbe:message>

  <!-- A BusinessMessageReject. -->
  <sbe:message name="BusinessReject" id="42">
    <field name="refSeqNum" id="1" type="int64"/>
    <field name="transactTimeNs" id="2" type="int64"/>
    <field name="reason" id="3" type="BusinessRejectReason"/>
    <field name="receipt" id="40" type="int64" sinceVersion="3"
           description="0 unless the reason is CLUSTER_UNAVAILABLE, OUTCOME_UNKNOWN or OVERLOADED. Only then are the other fields of version 3 valid"/>
    <field name="side" id="41" type="char" sinceVersion="3"/>
    <field name="price" id="42" type="int64" sinceVersion="3"/>
    <field name="quantity" id="43" type="int64" sinceVersion="3"/>
    <field name="orderId" id="44" type="int64" sinceVersion="3"/>
    <data name="refMsgType" id="4" type="Text"/>
    <data name="refId" id="5" type="Text"/>
    <data name="attributes" id="30" type="Attributes" sinceVersion="2"/>
    <data name="origClOrdId" id="45" type="Text" sinceVersion="3"/>
    <data name="symbol" id="46" type="Text" sinceVersion="3"/>
  </sbe:message>

  <!-- PendingNotices and BusinessRejects with consecutive MsgSeqNums, as one body of a SequenceRecord and one stored message. -->
  <sbe:message name="ResponseBlock" id="480" sinceVersion="5">
    <field name="messageCount" id="1" type="uint8"/>
    <data name="messages" id="2" type="Attributes" description="As ResponseBlocks.java lays them out"/>
  </sbe:message>

  <!-- ===== Gateway to matcher. RequestBatch and RegisterClient are also sent as they are, to the leader. ===== -->

  <!-- Sent to every matcher when the link opens and every 50 ms. -->
  <sbe:message name="GatewayStatus" id="60">
    <field name="witnessedTerm" id="1" type="int64"
           description="Term of the highest committed entry that this process has seen, 0 if none"/>
    <field name="witnessedIndex" id="2" type="int64"/>
    <field name="hearsMatcher" id="3" type="Flag"
           description="A message from this matcher arrived recently, and no read of the gateway's journal has been pending for 1 s"/>
    <field name="directoryVersion" id="4" type="int64"
           description="The highest SessionDefinition version held"/>
    <field name="fenceTerm" id="5" type="int64" sinceVersion="2"
           description="The gateway accepts no further commit of a lower term"/>
    <field name="isRegistered" id="6" type="Flag" sinceVersion="2"
           description="This process has seen its own registration committed, so its position covers all that its predecessors saw"/>
    <field name="sentTimeNs" id="20" type="int64" sinceVersion="3"
           description="The monotonic clock of the gateway. The matcher echoes it at once in a MatcherStatus"/>
    <field name="roundTripNs" id="21" type="int64" sinceVersion="3"
           description="The recent time until that echo, or the age of an unanswered status if that is more"/>
    <field name="intervalNs" id="22" type="int64" sinceVersion="3" description="The time until the next GatewayStatus. Over 150 ms: until the next RequestBatch of an outage's records"/>
    <field name="mayHaveCancels" id="25" type="Flag" sinceVersion="4"
           description="Its registration, a held request or the end of a connection is not committed yet"/>
    <field name="excessCount" id="40" type="int64" sinceVersion="5"
           description="The requests that this process has queued under a committing leader, less those that are committed"/>
  </sbe:message>

  <!-- A gateway repeats it to every matcher for as long as its link to another gateway stays closed. -->
  <sbe:message name="LostGateway" id="240" sinceVersion="4">
    <field name="gatewayIndex" id="1" type="int32"/>
    <field name="silenceNs" id="2" type="int64" description="The time since the link closed"/>
  </sbe:message>

  <!-- Streams the reports of a session from nextReportIndex on this link, from any replica. 0 ends the stream. -->
  <sbe:message name="Subscribe" id="61">
    <field name="sessionId" id="1" type="int32"/>
    <field name="sessionEpoch" id="2" type="int32"/>
    <field name="nextReportIndex" id="3" type="int64"/>
  </sbe:message>

  <!-- Asks for a SessionState. -->
  <sbe:message name="QuerySession" id="62">
    <field name="sessionId" id="1" type="int32"/>
  </sbe:message>

  <!-- Asks any replica for the messages numbered from fromSeqNum through toSeqNum. -->
  <sbe:message name="FetchResend" id="63">
    <field name="fetchId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="sessionEpoch" id="3" type="int32"/>
    <field name="fromSeqNum" id="4" type="int64"/>
    <field name="toSeqNum" id="5" type="int64"/>
  </sbe:message>

  <!-- Asks for the open orders of a session and then, since version 3, its finished ones, latest first, from which pending notices take their quantities. -->
  <sbe:message name="FetchOpenOrders" id="64">
    <field name="fetchId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="cursor" id="3" type="int64"
           description="0 to start"/>
    <field name="sessionEpoch" id="4" type="int32"
           description="A replica that has not applied this epoch's Logon answers NOT_YET"/>
    <field name="minNextSeqNum" id="5" type="int64" sinceVersion="4"
           description="So does one that lacks the record of a lower outbound number"/>
    <data name="clOrdId" id="6" type="Text" sinceVersion="4"
           description="Unless it is empty, only the order that uses this ClOrdID is listed"/>
  </sbe:message>

  <!-- ===== Matcher to gateway. ===== -->

  <!-- Sent when the link opens, on a role change, every 50 ms, and by the leader after the reports of each batch of this client. -->
  <sbe:message name="MatcherStatus" id="80">
    <field name="state" id="1" type="NodeState"/>
    <field name="term" id="2" type="int64"/>
    <field name="appliedTerm" id="3" type="int64"/>
    <field name="appliedIndex" id="4" type="int64"/>
    <field name="clientEpoch" id="5" type="int32"
           description="0 if the client never registered"/>
    <field name="incarnation" id="6" type="int64"/>
    <field name="lastRequestNumber" id="7" type="int64"/>
    <field name="windowBytes" id="8" type="int32"
           description="Request bytes that the gateway may have uncommitted, 0 until the venue is defined"/>
    <field name="directoryVersion" id="9" type="int64"/>
    <field name="sequenceLease" id="10" type="int64"/>
    <field name="activeVersion" id="11" type="int32" sinceVersion="2"
           description="The cluster version in force"/>
    <field name="firmWorkRate" id="12" type="int32" sinceVersion="2"
           description="Reports per second that one firm may cause before the gateways stop reading it. 0 means no limit"/>
    <field name="echoedTimeNs" id="20" type="int64" sinceVersion="3"
           description="The sentTimeNs of the latest GatewayStatus, or the null value"/>
    <field name="dayStartNs" id="30" type="int64" sinceVersion="3"/>
    <field name="dayEndNs" id="31" type="int64" sinceVersion="3"
           description="The next scheduled close, or the maximum value"/>
    <field name="applyBacklogUs" id="40" type="int32" sinceVersion="5"
           description="From the leader: for how long its oldest committed entry has waited for the engine"/>
    <field name="isOverloaded" id="41" type="Flag" sinceVersion="5"
           description="From the leader: requests keep arriving faster than this engine applies them"/>
    <field name="closeExecId" id="50" type="int64" sinceVersion="5" description="The last ExecID before the last close, or 0"/>
    <field name="hasHistoryOnDisk" id="60" type="Flag" sinceVersion="6"
           description="A request can make this engine wait for a read of the order history"/>
    <field name="appliedBytes" id="61" type="int64" sinceVersion="6"
           description="The size of all entries that this process has applied"/>
  </sbe:message>

  <!-- Sent by the leader, in version order, for each session changed after the directoryVersion of the gateway. -->
  <sbe:message name="SessionDefinition" id="81">
    <field name="sessionId" id="1" type="int32"
           description="Dense, from 0"/>
    <field name="version" id="2" type="int64"/>
    <field name="disabledVersion" id="4" type="int64" sinceVersion="4"
           description="The last version in which the session was disabled, or 0. A gateway can miss that version"/>
    <data name="definition" id="3" type="Payload"
           description="A DefineSession"/>
    <data name="mifidChanges" id="5" type="Payload" sinceVersion="5" description="As MifidChanges.java lays it out"/>
  </sbe:message>

  <!-- Sent after a Logon to its gateway and the previous owner, when the owner must log the session out, for a stale Subscribe, and for QuerySession. -->
  <sbe:message name="SessionState" id="82">
    <field name="sessionId" id="1" type="int32"/>
    <field name="sessionEpoch" id="2" type="int32"/>
    <field name="ownerClientId" id="3" type="int32"/>
    <field name="logonId" id="4" type="int64"
           description="The latest attempt of the receiving gateway"/>
    <field name="logonOutcome" id="5" type="LogonOutcome"/>
    <field name="logoutRequired" id="6" type="Flag"
           description="A scheduled sequence reset is due"/>
    <field name="replySeqNum" id="8" type="int64"/>
    <field name="replyReportIndex" id="9" type="int64"
           description="The last report numbered before the reply"/>
    <field name="lastReportIndex" id="10" type="int64"/>
    <field name="possResendReportIndex" id="11" type="int64"
           description="Reports above replyReportIndex and through this index carry 97=Y"/>
    <field name="deliveredReportIndex" id="12" type="int64"/>
    <field name="deliveryUncertain" id="13" type="Flag"
           description="The previous connection ended without a closing record"/>
    <field name="nextInboundSeqNum" id="14" type="int64"/>
    <field name="handoverRequired" id="15" type="Flag" sinceVersion="2"
           description="A Logon at another gateway waits for the owner's closing record"/>
    <field name="ownerReachable" id="16" type="Flag" sinceVersion="2"
           description="The sender exchanges messages with the owner"/>
    <field name="expiriesPending" id="17" type="Flag" sinceVersion="2"
           description="Reports of the day's close are still to come, so a required Logout must wait"/>
    <field name="mayHaveHeldRequests" id="18" type="Flag" sinceVersion="3"
           description="The last connection may have held requests that are not committed"/>
    <field name="nextOutboundSeqNum" id="40" type="int64" sinceVersion="3" description="Counts the reports that are not yet numbered"/>
    <field name="wasMoving" id="41" type="Flag" sinceVersion="3"
           description="The connection before this epoch ended with the Logout of a drain or a move"/>
    <field name="provisional" id="50" type="Flag" sinceVersion="4" description="The accepted Logon awaits its ResolveLogon"/>
    <field name="firstUndeliveredSeqNum" id="51" type="int64" sinceVersion="4"
           description="Of the stored messages below replySeqNum, or replySeqNum if all are delivered"/>
    <field name="renumberedCount" id="52" type="int64" sinceVersion="4"
           description="The undelivered messages that a reset numbers right after the reply"/>
    <field name="renumberedReportCount" id="53" type="int64" sinceVersion="4" description="The reports among them"/>
    <field name="handoverLogonId" id="54" type="int64" sinceVersion="4" description="With handoverRequired: the waiting Logon"/>
    <field name="handoverInboundSeqNum" id="55" type="int64" sinceVersion="4" description="Its MsgSeqNum, or 0 for a reset"/>
    <field name="handoverExpectedSeqNum" id="56" type="int64" sinceVersion="4" description="Its NextExpectedMsgSeqNum, or 0. The maximum int64 for REFUSAL_PENDING"/>
    <field name="sweepPending" id="59" type="Flag" sinceVersion="4" description="Reports of a mass request are still to come"/>
    <field name="epochFloor" id="70" type="int32" sinceVersion="4"
           description="Where the last forced recovery has put the epochs, or 0. It is 0 before cluster version 4"/>
    <field name="resetRevocable" id="71" type="Flag" sinceVersion="4"
           description="The next Logon would undo the reset of the provisional one, whose reply must therefore wait"/>
    <field name="resetLogonSeqNum" id="72" type="int64" sinceVersion="5"
           description="The MsgSeqNum of the Logon that began the numbering if that was a scheduled reset without 141=Y, or 0"/>
    <field name="repeatedBeginSeqNum" id="73" type="int64" sinceVersion="5"
           description="After a refused Logon, the stored messages from this MsgSeqNum on have been numbered again"/>
    <field name="repeatedEndSeqNum" id="74" type="int64" sinceVersion="5" description="Where their new numbers begin, or 0"/>
    <field name="refusalIndex" id="75" type="int64" sinceVersion="5"
           description="A replica that has applied this entry has every ClOrdID of the session that has no report"/>
    <field name="firstUnconfirmedSeqNum" id="76" type="int64" sinceVersion="6"
           description="Of the stored messages below replySeqNum, or replySeqNum if the broker has confirmed all"/>
    <field name="inboundResetEpoch" id="77" type="int32" sinceVersion="6"
           description="A reset has ended the inbound numbering of the epochs up to this one"/>
    <data name="appliedSeqNums" id="19" type="Payload" sinceVersion="3"
           description="A bitmap from nextInboundSeqNum on, of the requests whose resend will get no report"/>
  </sbe:message>

  <!-- One report of a subscription. -->
  <sbe:message name="ReportDelivery" id="83">
    <field name="sessionId" id="1" type="int32"/>
    <field name="reportIndex" id="2" type="int64"
           description="For an answer that a gateway of release 0.3.0 has asked not to store, the negated index of the next report"/>
    <data name="report" id="3" type="Payload"/>
  </sbe:message>

  <!-- Answers FetchResend with at most 64 KiB. A number below nextSeqNum without an item is gap-filled. -->
  <sbe:message name="ResendBatch" id="84">
    <field name="fetchId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="status" id="3" type="FetchStatus"/>
    <field name="nextSeqNum" id="4" type="int64"/>
    <data name="items" id="5" type="Payload"
           description="ResendItems, each behind an int32 length"/>
  </sbe:message>

  <!-- One resendable message. -->
  <sbe:message name="ResendItem" id="85">
    <field name="seqNum" id="1" type="int64"/>
    <field name="reportIndex" id="2" type="int64"
           description="0 for a local message"/>
    <field name="possResend" id="3" type="Flag"/>
    <field name="pendingStatus" id="5" type="char" sinceVersion="2"
           description="Not 0: it replaces the report's ordStatus"/>
    <field name="runIndex" id="6" type="int32" sinceVersion="4"
           description="As in NumberedRun"/>
    <data name="message" id="4" type="Payload"
           description="A Report, PendingNotice or BusinessReject"/>
  </sbe:message>

  <!-- Answers FetchOpenOrders with at most 64 KiB. -->
  <sbe:message name="OpenOrders" id="86">
    <field name="fetchId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="status" id="3" type="FetchStatus"/>
    <field name="cursor" id="4" type="int64"
           description="0 at the end"/>
    <field name="lastReportIndex" id="6" type="int64"
           description="The orders are as the session's reports through this index left them. Absent in release 0.1.0"/>
    <field name="lacksClOrdIds" id="7" type="Flag" sinceVersion="4"
           description="The replica cannot list finished orders and earlier ClOrdIDs yet"/>
    <field name="appliedIndex" id="8" type="int64" sinceVersion="5" description="The replica's last entry"/>
    <field name="tradeCancelReportIndex" id="9" type="int64" sinceVersion="6"
           description="The session's last trade cancel, or 0. Its order can look as if it had never traded"/>
    <data name="orders" id="5" type="Payload"
           description="Reports, each behind an int32 length. One with an origClOrdId repeats its order for that other ClOrdID, which is free for reuse if the reason is EXPIRED"/>
  </sbe:message>

  <!-- Precedes the first message that may show the effect of entries up to this one. -->
  <sbe:message name="CommitPosition" id="87" sinceVersion="2">
    <field name="term" id="1" type="int64"/>
    <field name="index" id="2" type="int64"/>
  </sbe:message>

  <!-- Sent by the leader every 50 ms while a session is restricted, and valid for 1 s. -->
  <sbe:message name="BudgetState" id="88" sinceVersion="2">
    <field name="exhausted" id="1" type="Flag"/>
    <field name="critical" id="3" type="Flag" sinceVersion="4"
           description="Read only by release 0.3.0, whose gateways then leave refused cancels and replaces unstored"/>
    <field name="maxBacklogBytes" id="4" type="int64" sinceVersion="4"
           description="The uncommitted records of the receiving gateway for which the budgets have room, or 0 for no limit"/>
    <data name="restrictedSessions" id="2" type="Payload"
           description="Bit n%8 of byte n/8 stands for session n"/>
    <data name="suspendedSessions" id="5" type="Payload" sinceVersion="5"/>
  </sbe:message>

  <!-- Sent by the leader at least every 25 ms for each firm that is busy at several gateways. -->
  <sbe:message name="FirmSpread" id="89" sinceVersion="3">
    <field name="sessionId" id="1" type="int32" description="Any session of the firm"/>
    <field name="spreadPercent" id="2" type="int32"
           description="The firm's requests at all gateways, in percent of those at its busiest gateway"/>
    <field name="isOverloaded" id="3" type="Flag" sinceVersion="5"
           description="It covers 500 ms of an apply backlog, and is sent for every firm that sends at least an equal share of the capacity"/>
  </sbe:message>

  <!-- ===== Operator links. OperatorCommand is also sent as it is, to the leader. ===== -->

  <!-- Asks a matcher or gateway for a NodeStatus. -->
  <sbe:message name="QueryNode" id="100">
  </sbe:message>

  <!-- The state of one node. -->
  <sbe:message name="NodeStatus" id="101">
    <field name="state" id="1" type="NodeState"/>
    <field name="term" id="2" type="int64"/>
    <field name="leaderIndex" id="3" type="int32"
           description="-1 if none"/>
    <field name="commitIndex" id="4" type="int64"/>
    <field name="appliedIndex" id="5" type="int64"/>
    <field name="sessionCount" id="6" type="int32"
           description="Logged on"/>
    <field name="requestCount" id="7" type="int64"
           description="Order requests so far"/>
    <field name="latencyP50Ns" id="8" type="int64"
           description="Gateway: from a request's arrival to its commit, over the last second or so. 0 without requests, and from a matcher."/>
    <field name="latencyP99Ns" id="9" type="int64"/>
    <field name="failoverCount" id="10" type="int32"
           description="Gateway: leader changes that this process has settled. 0 from a matcher."/>
    <field name="lastFailoverTimeNs" id="11" type="int64"
           description="Since the epoch, 0 if none"/>
    <field name="lastFailoverDurationNs" id="12" type="int64"/>
    <field name="draining" id="13" type="Flag"/>
    <field name="maxVersion" id="14" type="int32" sinceVersion="2"
           description="The highest cluster version that the node supports"/>
    <field name="activeVersion" id="15" type="int32" sinceVersion="2"
           description="This field and the next two are 0 from a gateway"/>
    <field name="durableIndex" id="16" type="int64" sinceVersion="2"/>
    <field name="clockSkewNs" id="17" type="int64" sinceVersion="2"
           description="How far the node's clock is ahead of the time that a majority agrees on"/>
    <field name="healthyMatchers" id="40" type="uint8" sinceVersion="3"
           description="From the leader: bit n is set if matcher n follows it, has caught up and can write. The leader counts too"/>
    <field name="definitionRevision" id="60" type="int64" sinceVersion="4"
           description="From a matcher: rises with each operator command that changes a session, instrument, firm or the calendar"/>
    <field name="headroomPercent" id="70" type="int8" sinceVersion="5"
           description="From a matcher: the part of about the last second in which its engine had no entry to apply"/>
    <field name="shedding" id="71" type="Flag" sinceVersion="5" description="From a gateway: it rejects requests for overload"/>
    <data name="note" id="18" type="Payload" sinceVersion="2"
           description="UTF-8: what keeps the node from serving, or needs attention"/>
  </sbe:message>

  <!-- Answers an operator command. -->
  <sbe:message name="CommandResult" id="102">
    <field name="commandId" id="1" type="int64"/>
    <field name="outcome" id="2" type="CommandOutcome"/>
    <field name="affectedCount" id="3" type="int64" sinceVersion="5" description="How many orders or instruments the command changed"/>
  </sbe:message>

  <!-- Asks the leader to hand over. -->
  <sbe:message name="TransferLeadership" id="103">
    <field name="commandId" id="1" type="int64"/>
    <field name="targetIndex" id="2" type="int32"
           description="-1 for the most current follower"/>
  </sbe:message>

  <!-- Opens the recovery gate of a matcher. -->
  <sbe:message name="ForceRecovery" id="104">
    <field name="commandId" id="1" type="int64"/>
    <field name="operatorTimeNs" id="2" type="int64" sinceVersion="4"
           description="By the command's clock. A lower bound for recoveryTimeNs of RecordDataLoss"/>
    <field name="reachedMatcherSet" id="3" type="int32" sinceVersion="4"
           description="One bit for each matcher that has answered the command, and whose log therefore counts"/>
    <field name="minTerm" id="4" type="int64" sinceVersion="6" description="The first term of the recovered history"/>
  </sbe:message>

  <!-- States that the data directory of a matcher was not restored from a backup. -->
  <sbe:message name="ConfirmDisk" id="116" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
  </sbe:message>

  <!-- Starts a snapshot on a matcher. -->
  <sbe:message name="TakeSnapshot" id="105">
    <field name="commandId" id="1" type="int64"/>
  </sbe:message>

  <!-- Asks a matcher for a ResultPage of SessionInfo, in sessionId order. -->
  <sbe:message name="ListSessions" id="106">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"
           description="The first sessionId"/>
    <field name="allowsStale" id="40" type="Flag" sinceVersion="3"
           description="A recovering matcher answers too, from the entries that it has applied"/>
  </sbe:message>

  <!-- Asks a matcher for a ResultPage of DefineInstrument, each with the stored fileFingerprint. -->
  <sbe:message name="ListInstruments" id="107">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"
           description="The first instrument index"/>
  </sbe:message>

  <!-- Asks a matcher for a ResultPage of ReportDelivery: the stored reports of a session, oldest first. -->
  <sbe:message name="ListReports" id="108">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"
           description="The first reportIndex, or 0 for the oldest stored"/>
    <field name="sessionId" id="3" type="int32"/>
    <field name="allowsStale" id="40" type="Flag" sinceVersion="3"/>
  </sbe:message>

  <!-- Answers a List request with at most 64 KiB. A request that fails gets a CommandResult instead. -->
  <sbe:message name="ResultPage" id="109">
    <field name="commandId" id="1" type="int64"/>
    <field name="nextCursor" id="2" type="int64"
           description="0 at the end"/>
    <data name="items" id="3" type="Payload"
           description="Messages, each behind an int32 length"/>
  </sbe:message>

  <!-- The committed state of one FIX session. -->
  <sbe:message name="SessionInfo" id="110">
    <field name="sessionId" id="1" type="int32"/>
    <field name="ownerClientId" id="2" type="int32"
           description="-1 if it never logged on"/>
    <field name="loggedOn" id="3" type="Flag"/>
    <field name="nextInboundSeqNum" id="4" type="int64"/>
    <field name="nextOutboundSeqNum" id="5" type="int64"
           description="Counts the reports that are not yet numbered"/>
    <field name="lastReportIndex" id="6" type="int64"/>
    <field name="deliveredReportIndex" id="7" type="int64"/>
    <field name="ownerLost" id="9" type="Flag" sinceVersion="6"
           description="Whether its last connection is at a gateway that the leader has declared lost"/>
    <data name="definition" id="8" type="Payload"
           description="A DefineSession with the stored fileFingerprint"/>
  </sbe:message>

  <!-- Tells a matcher or gateway to dial a matcher at a new address until it restarts. -->
  <sbe:message name="SetMatcherAddress" id="111">
    <field name="commandId" id="1" type="int64"/>
    <field name="matcherIndex" id="2" type="int32"/>
    <field name="port" id="3" type="int32"/>
    <data name="ipAddress" id="4" type="Text"
           description="A literal, or from version 4 also a host name, which the node looks up for each connection attempt"/>
  </sbe:message>

  <!-- Tells a gateway to log its sessions out and refuse Logons, or to accept them again. -->
  <sbe:message name="DrainGateway" id="112">
    <field name="commandId" id="1" type="int64"/>
    <field name="draining" id="2" type="Flag"/>
    <field name="reconnectTimeoutS" id="3" type="uint16" sinceVersion="3" description="As in SequenceRecord"/>
  </sbe:message>

  <!-- Lists the numbered messages of a session as ResendItems, since version 3 also those from before a reset. -->
  <sbe:message name="ListNumberedMessages" id="113">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"
           description="0 to start"/>
    <field name="sessionId" id="3" type="int32"/>
    <field name="allowsStale" id="40" type="Flag" sinceVersion="3"/>
  </sbe:message>

  <!-- Asks for a ResultPage with one DefinitionCheck per row. -->
  <sbe:message name="CheckDefinitions" id="114" sinceVersion="2">
    <field name="commandId" id="1" type="int64"/>
    <field name="addedInstrumentCount" id="2" type="int32"
           description="By earlier rows of the change set"/>
    <data name="rows" id="3" type="Payload"/>
  </sbe:message>

  <!-- Whether one row could be applied. -->
  <sbe:message name="DefinitionCheck" id="115" sinceVersion="2">
    <field name="conflict" id="1" type="DefinitionConflict"/>
  </sbe:message>

  <!-- Asks a matcher for a ResultPage of each firm's FirmInfo, and then of the DefineCalendar if there is one. -->
  <sbe:message name="ListControls" id="130" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"/>
  </sbe:message>

  <!-- The committed state of one firm. Notionals are in whole currency units. -->
  <sbe:message name="FirmInfo" id="131" sinceVersion="3">
    <field name="blocked" id="1" type="Flag"/>
    <field name="maxOpenNotional" id="2" type="int64"/>
    <field name="openNotional" id="3" type="int64"
           description="Rounded up, and 0 for a firm without a limit"/>
    <field name="maxExecutedNotional" id="453" type="int64" sinceVersion="5"/>
    <field name="executedNotional" id="454" type="int64" sinceVersion="5" description="Of the open day, rounded up"/>
    <data name="firm" id="4" type="Text"/>
  </sbe:message>

  <!-- ===== Matcher to matcher, beside the messages of the replicated log. ===== -->

  <!-- The report checksum of the sender after the latest entry that starts with a VerifyChecksum. Repeated every second. -->
  <sbe:message name="ChecksumVote" id="140">
    <field name="logIndex" id="1" type="int64"/>
    <field name="checksum" id="2" type="int64"/>
  </sbe:message>

  <!-- The memory that the sender can give to the replicated state, and the disk space for its data directory. -->
  <sbe:message name="MatcherBudget" id="141" sinceVersion="2">
    <field name="memoryBytes" id="1" type="int64"/>
    <field name="diskBytes" id="2" type="int64"/>
  </sbe:message>

  <!-- Asks for the intact records of the report store that overlap a range. -->
  <sbe:message name="FetchRecords" id="142" sinceVersion="2">
    <field name="position" id="1" type="int64"/>
    <field name="endPosition" id="2" type="int64"/>
    <field name="reclaimPass" id="3" type="int64"/>
    <field name="isHistoryForked" id="4" type="Flag" sinceVersion="4"
           description="After a forced recovery: the receiver leaves out the records that lie beyond its own state"/>
  </sbe:message>

  <!-- Answers FetchRecords with at most 64 KiB. -->
  <sbe:message name="StoredRecords" id="143" sinceVersion="2">
    <field name="position" id="1" type="int64"
           description="Of the request"/>
    <field name="isFinal" id="2" type="Flag"
           description="A record that is absent here is lost on the sender"/>
    <data name="records" id="3" type="Payload"/>
  </sbe:message>

  <!-- No member has an intact copy of the record. -->
  <sbe:message name="RecordLost" id="144" sinceVersion="2">
    <field name="position" id="1" type="int64"/>
  </sbe:message>

  <!-- ===== Copies of held requests, between any two nodes. ===== -->

  <!-- Copies of a gateway's held requests, for a matcher or another gateway. Without requests it only reports progress. -->
  <sbe:message name="HeldCopies" id="150" sinceVersion="2">
    <field name="incarnation" id="1" type="int64"/>
    <field name="endPosition" id="2" type="int64"
           description="In the sender's record stream, after the last copy sent"/>
    <field name="committedPosition" id="3" type="int64"/>
    <field name="hasLeader" id="4" type="Flag"
           description="The sender is submitting its held requests itself"/>
    <field name="ageNs" id="6" type="int64" sinceVersion="4"
           description="The sender has held these requests for at least this long"/>
    <data name="requests" id="5" type="Payload"
           description="HeldRequests, each behind an int32 length"/>
  </sbe:message>

  <!-- Answers HeldCopies after the fsync. -->
  <sbe:message name="HeldCopiesStored" id="151" sinceVersion="2">
    <field name="endPosition" id="1" type="int64"/>
  </sbe:message>

  <!-- Asks the leader to commit copies whose gateway does not. -->
  <sbe:message name="CommitHeldCopies" id="152" sinceVersion="2">
    <field name="forwardId" id="1" type="int64"
           description="Its upper half is the index of that gateway"/>
    <field name="previousPassAgeNs" id="3" type="int64" sinceVersion="4"
           description="The time since the start of the last complete pass that included these requests, or negative"/>
    <field name="ageNs" id="4" type="int64" sinceVersion="4"
           description="How long the oldest of these requests and of the sender's further copies has been held, by monotonic clocks"/>
    <data name="requests" id="2" type="Payload"/>
  </sbe:message>

  <!-- Answers CommitHeldCopies. -->
  <sbe:message name="HeldCopiesCommitted" id="153" sinceVersion="2">
    <field name="forwardId" id="1" type="int64"/>
    <field name="byteCount" id="2" type="int32"
           description="The committed prefix of requests"/>
    <data name="deferredSessionIds" id="3" type="Payload" sinceVersion="4"
           description="A bitmap of the sessions whose requests in that prefix await a predecessor, and must be sent again"/>
  </sbe:message>

  <!-- From a gateway at which a Logon waits for the held requests of gatewayIndex. -->
  <sbe:message name="QueryHeldProgress" id="154" sinceVersion="3">
    <field name="queryId" id="1" type="int64"/>
    <field name="gatewayIndex" id="2" type="int32"/>
    <field name="areAllCopiesForwarded" id="3" type="Flag" sinceVersion="4"
           description="The sender is that gateway, its journal is committed, and every node has forwarded its copies"/>
  </sbe:message>

  <!-- Answers QueryHeldProgress. -->
  <sbe:message name="HeldProgress" id="155" sinceVersion="3">
    <field name="queryId" id="1" type="int64"/>
    <field name="gatewayIndex" id="2" type="int32"/>
    <field name="progress" id="3" type="int64"
           description="-1 if the sender has no uncommitted request of that gateway, else a number that each commit raises"/>
    <field name="endProgress" id="4" type="int64" sinceVersion="4"
           description="The progress at which all that the sender has now is committed, or negative if that is unknown"/>
    <data name="deferredSessionIds" id="5" type="Payload" sinceVersion="4"
           description="A bitmap of the sessions with copies below progress that still await a predecessor"/>
  </sbe:message>

  <!-- From the gateway of a Logon to the gateway of the session's last connection. -->
  <sbe:message name="QueryUnansweredInput" id="156" sinceVersion="4">
    <field name="queryId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="mustDisconnect" id="3" type="Flag"
           description="The receiver closes the connection if it still has unanswered input"/>
  </sbe:message>

  <!-- The reply. With exists=FALSE, it follows the copies of all held requests on its link. -->
  <sbe:message name="UnansweredInput" id="157" sinceVersion="4">
    <field name="queryId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="exists" id="3" type="Flag"/>
  </sbe:message>

  <!-- From each replica to the session's gateway: a refusal of an earlier connection may have added a ClOrdID, without a report. -->
  <sbe:message name="LateRefusalApplied" id="158" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
  </sbe:message>

  <!-- ===== The archive of closed days, and what the audit trail needs besides reports. ===== -->

  <!-- A command of the leader. Closed days are numbered from 0, and a count that is not higher changes nothing. -->
  <sbe:message name="AdvanceArchive" id="200" sinceVersion="3">
    <field name="sealedDayCount" id="1" type="int32"
           description="These days get no further record"/>
    <field name="archivedDayCount" id="2" type="int32"
           description="A majority has the files of these days, so they may be reclaimed"/>
    <field name="datedDayCount" id="3" type="int32" sinceVersion="4"
           description="If it is one higher than before, the last of these days gets the date epochDay"/>
    <field name="epochDay" id="4" type="int32" sinceVersion="4"/>
  </sbe:message>

  <!-- An operator's command: the first dayCount archived days have been copied, and the matchers delete them. -->
  <sbe:message name="RemoveArchivedDays" id="201" sinceVersion="3">
    <field name="dayCount" id="1" type="int32"/>
  </sbe:message>

  <!-- Between matchers: the sender has the file of every day below dayCount that the log does not yet call archived. -->
  <sbe:message name="ArchiveProgress" id="202" sinceVersion="3">
    <field name="dayCount" id="1" type="int32"/>
  </sbe:message>

  <!-- Asks a matcher for a ResultPage of ClosedDayInfo, oldest first. -->
  <sbe:message name="ListClosedDays" id="203" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"
           description="The first dayNumber"/>
  </sbe:message>

  <!-- One closed day, as one matcher knows it. -->
  <sbe:message name="ClosedDayInfo" id="204" sinceVersion="3">
    <field name="dayNumber" id="1" type="int32"/>
    <field name="sealTimeNs" id="2" type="int64"
           description="0 until the day is sealed"/>
    <field name="epochDay" id="3" type="int32"
           description="The trading date"/>
    <field name="fileSize" id="4" type="int64"
           description="0 if this matcher has no file of the day"/>
    <field name="removed" id="5" type="Flag"/>
    <field name="damaged" id="6" type="Flag" sinceVersion="4"
           description="The file of this matcher waits for a repair"/>
    <field name="missing" id="7" type="Flag" sinceVersion="4"
           description="This matcher has neither the file nor the reports from which to write it"/>
    <field name="openEpochDay" id="8" type="int32" sinceVersion="4"
           description="The earliest date of any close that this matcher has not applied"/>
    <field name="reclaimed" id="9" type="Flag" sinceVersion="4"
           description="This matcher knows its files, and no longer has the reports of the day"/>
    <field name="closeTimeNs" id="10" type="int64" sinceVersion="4"
           description="0 if this matcher has not applied the close"/>
  </sbe:message>

  <!-- From an operator or a matcher. The items of the ResultPage are one archive block, or empty if there is no intact one. -->
  <sbe:message name="ReadArchiveBlock" id="205" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
    <field name="dayNumber" id="2" type="int32"/>
    <field name="sealTimeNs" id="3" type="int64"/>
    <field name="blockIndex" id="4" type="int32"/>
    <field name="expectedOffset" id="5" type="int64"
           description="Of the block in the file. A wrong value only costs a search"/>
  </sbe:message>

  <!-- In an archive: what a session was for the reports after lastExecId. -->
  <sbe:message name="ArchivedSession" id="206" sinceVersion="3">
    <field name="sessionId" id="1" type="int32"/>
    <field name="lastExecId" id="2" type="int64"/>
    <field name="fixVersion" id="3" type="FixVersion"/>
    <field name="dropCopy" id="4" type="Flag"/>
    <field name="venueWide" id="5" type="Flag"/>
    <field name="timeNs" id="9" type="int64" sinceVersion="4"
           description="Of the definition"/>
    <field name="numberedReportIndex" id="10" type="int64" sinceVersion="4"
           description="The reports of the session after this one were sent under the definition"/>
    <field name="endRunIndex" id="11" type="int32" sinceVersion="4"
           description="So were the session's runs from this one on, which may repeat earlier messages"/>
    <field name="mifidFields" id="12" type="Flag" sinceVersion="5"/>
    <field name="tradesOnly" id="453" type="Flag" sinceVersion="5"/>
    <data name="senderCompId" id="6" type="Text"/>
    <data name="targetCompId" id="7" type="Text"/>
    <data name="firm" id="8" type="Text"/>
  </sbe:message>

  <!-- Among the ArchivedSessions: the day may lack the reports of an interval whose entries a forced recovery has lost. -->
  <sbe:message name="ArchivedDataLoss" id="270" sinceVersion="6">
    <field name="dayNumber" id="1" type="int32"/>
    <field name="startTimeNs" id="2" type="int64"/>
    <field name="endTimeNs" id="3" type="int64"/>
    <field name="firstEpochDay" id="4" type="int32"
           description="The earliest date that a lost close of this day can have had"/>
  </sbe:message>

  <!-- The body of a closing SequenceRecord: which of the session's numbers the connection has written. -->
  <sbe:message name="OutputSummary" id="230" sinceVersion="4">
    <field name="firstResentSeqNum" id="1" type="int64"/>
    <field name="endResentSeqNum" id="2" type="int64"
           description="No stored message below firstResentSeqNum, or from this number on, was resent"/>
    <field name="firstUnwrittenSeqNum" id="3" type="int64"
           description="No message from this number on was written completely"/>
  </sbe:message>

  <!-- In the report store: the owner of sessionEpoch had numbered these reports, or this local message, when the epoch ended. -->
  <sbe:message name="LateRun" id="231" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
    <field name="sessionEpoch" id="2" type="int32"/>
    <field name="nextRunIndex" id="3" type="int32"
           description="The session's first run after the epoch"/>
    <field name="firstSeqNum" id="4" type="int64"/>
    <field name="firstReportIndex" id="5" type="int64"
           description="For a local message, the report after it"/>
    <field name="reportCount" id="6" type="int64"/>
    <field name="possResend" id="7" type="Flag"/>
    <field name="pendingStatus" id="8" type="char"/>
    <data name="body" id="9" type="Payload"
           description="With reportCount 0, a PendingNotice, BusinessReject or ResponseBlock"/>
  </sbe:message>

  <!-- In the report store: no message was written under the numbers from firstSeqNum and below endSeqNum. -->
  <sbe:message name="UnsentRange" id="232" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
    <field name="firstSeqNum" id="2" type="int64"/>
    <field name="endSeqNum" id="3" type="int64"/>
    <field name="firstRunIndex" id="4" type="int32"/>
    <field name="endRunIndex" id="5" type="int32"
           description="The numbers are those of the runs from firstRunIndex and below this one"/>
    <field name="lateEpoch" id="6" type="int32"
           description="Above 0: they are those of this epoch's LateRuns instead. -1: the range is that of a seal, after which a resend may still write them"/>
  </sbe:message>

  <!-- In the report store: an epoch has no closing record, and may have written messages without a record under the numbers from firstSeqNum
       and below endSeqNum, or not have written its LateRuns among them. It replaces the epoch's earlier UnclosedEpoch. -->
  <sbe:message name="UnclosedEpoch" id="233" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
    <field name="sessionEpoch" id="2" type="int32"/>
    <field name="gatewayIndex" id="3" type="int32"/>
    <field name="firstSeqNum" id="4" type="int64"/>
    <field name="endSeqNum" id="5" type="int64"/>
    <field name="awaitsRecords" id="6" type="Flag"
           description="The gateway may still commit the epoch's last records"/>
    <field name="storedAtSeal" id="7" type="Flag"
           description="The epoch went on after a day's seal, so its later records are the next day's NumberedRuns"/>
  </sbe:message>

  <!-- In the report store: reportCount reports of a session were numbered from firstSeqNum. With reportCount 0, the next record is for this session alone, and has firstSeqNum unless it is a report.
       Since version 4, a local message has the index of its run in firstReportIndex. With a negative reportCount, a reset has numbered the local message of run firstReportIndex + reportCount again. -->
  <sbe:message name="NumberedRun" id="207" sinceVersion="3">
    <field name="sessionId" id="1" type="int32"/>
    <field name="firstSeqNum" id="2" type="int64"/>
    <field name="firstReportIndex" id="3" type="int64"/>
    <field name="reportCount" id="4" type="int64"/>
    <field name="possResend" id="5" type="Flag"/>
    <field name="lastReportIndex" id="6" type="int64"
           description="Of the session's last report before this record"/>
    <field name="pendingStatus" id="7" type="char" sinceVersion="4"
           description="Not 0: the reports were sent with this OrdStatus(39)"/>
    <field name="runIndex" id="8" type="int32" sinceVersion="4"
           description="Counts the session's runs from 0, across resets"/>
    <field name="skippedCount" id="9" type="uint8" sinceVersion="5"
           description="Of a repeated run of local messages: how many of its first ones are not repeated. Absent if 0"/>
  </sbe:message>

  <!-- A request, which is stored as it is: a failover delayed what the gateway received between the two times. -->
  <sbe:message name="FailoverDelay" id="208" sinceVersion="3">
    <field name="gatewayIndex" id="1" type="int32"/>
    <field name="firstReceivedTimeNs" id="2" type="int64"/>
    <field name="endTimeNs" id="3" type="int64"/>
    <field name="term" id="4" type="int64"/>
  </sbe:message>

  <!-- Asks any matcher for a ResultPage of the latest FailoverDelays, oldest first. -->
  <sbe:message name="ListFailoverDelays" id="213" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"/>
  </sbe:message>

  <!-- ===== Backup and forced recovery. ===== -->

  <!-- The first entry of a leader whose election was forced. Entries after lastEntryTimeNs may have been lost. -->
  <sbe:message name="RecordDataLoss" id="209" sinceVersion="3">
    <field name="lastEntryTimeNs" id="1" type="int64"/>
    <field name="recoveryTimeNs" id="2" type="int64"
           description="By the leader's clock. The next IDs are derived from it"/>
  </sbe:message>

  <!-- An operator's command: accept new orders again after a RecordDataLoss. -->
  <sbe:message name="ResumeTrading" id="210" sinceVersion="3">
  </sbe:message>

  <!-- Lets this link read a snapshot of the present state, or of a later one. -->
  <sbe:message name="StartBackup" id="211" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
  </sbe:message>

  <!-- Asks for a ResultPage whose items are the next bytes of an extent, or for logIndex 0 the snapshot's manifest. They are empty if that snapshot does not exist yet, or any more. -->
  <sbe:message name="ReadBackup" id="212" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
    <field name="logIndex" id="2" type="int64"/>
    <field name="extentIndex" id="3" type="int32"/>
    <field name="position" id="4" type="int64"/>
  </sbe:message>

  <!-- ===== Gateway membership, session moves, and a node's own records. ===== -->

  <!-- A command that adds the gateways through clientId, or retires that one for good. -->
  <sbe:message name="SetGatewayMembership" id="160" sinceVersion="3">
    <field name="clientId" id="1" type="int32"/>
    <field name="retired" id="2" type="Flag"/>
    <field name="addressFingerprint" id="3" type="int64" sinceVersion="4"
           description="Positive for an added gateway. It tells a repeated command from another one with the same clientId"/>
  </sbe:message>

  <!-- The gateways that the sender knows. Sent both ways between a gateway and a matcher, when the link opens and on a change. -->
  <sbe:message name="GatewayMembership" id="161" sinceVersion="3">
    <field name="idCount" id="1" type="int32"/>
    <data name="retiredIds" id="2" type="Payload" description="Bit n%8 of byte n/8 stands for gateway n"/>
  </sbe:message>

  <!-- Tells a gateway to log one session out as a drain does, so that it logs on at another gateway. -->
  <sbe:message name="MoveSession" id="162" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
    <field name="reconnectTimeoutS" id="2" type="uint16"/>
    <data name="senderCompId" id="3" type="Text"/>
  </sbe:message>

  <!-- Tells a gateway to load the orders of a session that is about to move to it. CONFLICT means that it has not finished. -->
  <sbe:message name="PreloadSession" id="166" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
  </sbe:message>

  <!-- Asks any node for a ResultPage whose one item is whole lines of a history file, from its end backwards. -->
  <sbe:message name="ListHistory" id="163" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64" description="The file position at which the page ends, or 0 for the end of the file"/>
    <field name="topic" id="3" type="uint8" description="0 for commands, 1 for outages, 2 for failovers. Since version 4, 3 to 5 for a matcher's copies of them. Since version 5, 6 for overloads and 7 for their copies"/>
    <field name="maxBytes" id="4" type="int32"/>
  </sbe:message>

  <!-- Asks any matcher for a ResultPage with the next bytes of its ArchivedSessions, each behind an int32 length. It is empty at their end. -->
  <sbe:message name="ReadArchivedSessions" id="216" sinceVersion="4">
    <field name="commandId" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
  </sbe:message>

  <!-- After a StartBackup: asks about a slice of a report segment. The answer is CONFLICT during its repair, then OK if it still lacks records that no repair can restore, and else NOT_FOUND. -->
  <sbe:message name="ConfirmBackupDamage" id="217" sinceVersion="4">
    <field name="commandId" id="1" type="int64"/>
    <field name="position" id="2" type="int64"
           description="In the file"/>
    <field name="startsRepair" id="4" type="Flag"/>
    <data name="path" id="3" type="Text"/>
  </sbe:message>

  <!-- From any node to a matcher: whole lines of a history file, which the matcher adds to its copies. -->
  <sbe:message name="HistoryLines" id="214" sinceVersion="4">
    <field name="pageNumber" id="1" type="int64"/>
    <field name="topic" id="2" type="uint8"/>
    <field name="last" id="3" type="Flag"
           description="The sender has no further line of any topic for now"/>
    <data name="text" id="4" type="Payload"/>
  </sbe:message>

  <!-- The lines of a HistoryLines are durable. Without this answer, they are sent again. -->
  <sbe:message name="HistoryLinesStored" id="215" sinceVersion="4">
    <field name="pageNumber" id="1" type="int64"/>
  </sbe:message>

  <!-- Asks any node for a ResultPage whose one item is a LoadedCredentials. -->
  <sbe:message name="QueryCredentials" id="164" sinceVersion="3">
    <field name="commandId" id="1" type="int64"/>
  </sbe:message>

  <!-- Asks any node for a ResultPage whose bytes are the encoded VenueSettings with which it has started. -->
  <sbe:message name="QuerySettings" id="167" sinceVersion="6">
    <field name="commandId" id="1" type="int64"/>
  </sbe:message>

  <!-- The keys that a node uses now. -->
  <sbe:message name="LoadedCredentials" id="165" sinceVersion="3">
    <field name="fingerprint" id="1" type="int64" description="Of the rows of credentials.csv"/>
    <field name="acceptsSharedSecret" id="2" type="Flag"/>
    <data name="publicKey" id="3" type="Text" description="Empty if the node has no listed key"/>
  </sbe:message>

  <!-- Voter generations, learners and sites: template IDs 300 to 319. -->

  <!-- Answered by a ResultPage whose items are the node's encoded Generations. -->
  <sbe:message name="QueryGenerations" id="300" sinceVersion="5">
    <field name="commandId" id="1" type="int64"/>
  </sbe:message>

  <!-- Raises a node's Generations to at least these values. It answers once they are durable. -->
  <sbe:message name="RaiseGenerations" id="301" sinceVersion="5">
    <field name="commandId" id="1" type="int64"/>
    <field name="matcherIndex" id="2" type="int32"/>
    <field name="generation" id="3" type="int64"/>
    <field name="recovery" id="4" type="int64"/>
    <field name="survivedRecovery" id="5" type="int64"/>
  </sbe:message>

  <!-- From a gateway without a leader to the other gateways. Only one that a leader serves answers. -->
  <sbe:message name="QueryLeaderService" id="302" sinceVersion="5"/>

  <sbe:message name="LeaderService" id="303" sinceVersion="5"/>

  <!-- Storage budgets: template IDs 320 to 339. -->

  <!-- Logons and sequence numbers: template IDs 340 to 359. -->

  <!-- ClOrdIDs and held cancels: template IDs 360 to 379. -->

  <!-- Leadership, catch-up and the flight recorder: template IDs 380 to 399. -->

  <!-- Audit and export: template IDs 400 to 419. -->

  <!-- A request, which is stored as it is: the commit of requests that the gateway received between the two times was slow. -->
  <sbe:message name="CommitDelay" id="400" sinceVersion="5">
    <field name="gatewayIndex" id="1" type="int32"/>
    <field name="firstReceivedTimeNs" id="2" type="int64"/>
    <field name="lastReceivedTimeNs" id="3" type="int64"/>
    <field name="lastCommitTimeNs" id="4" type="int64"/>
    <field name="maxDelayNs" id="5" type="int64"
           description="The longest time from the receipt of one of them to its commit"/>
  </sbe:message>

  <!-- Asks any matcher for a ResultPage of the latest CommitDelays, oldest first. -->
  <sbe:message name="ListCommitDelays" id="401" sinceVersion="5">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"/>
  </sbe:message>

  <!-- Market data: template IDs 420 to 439. -->

  <!-- Controls, auctions, order terms and supervision: template IDs 440 to 479. -->

  <!-- The only command of its entry. The agreed time has skipped an interval, which does not count towards a reconnect timeout. -->
  <sbe:message name="ClockStep" id="440" sinceVersion="5">
    <field name="startTimeNs" id="1" type="int64"/>
    <field name="endTimeNs" id="2" type="int64"/>
  </sbe:message>

  <!-- Asks a gateway for a ResultPage of RefusedLogon items, in the order of their SenderCompIDs. The page after the last one is empty. -->
  <sbe:message name="ListRefusedLogons" id="467" sinceVersion="5">
    <field name="commandId" id="1" type="int64"/>
    <field name="first" id="2" type="Flag"/>
    <data name="afterSenderCompId" id="3" type="Text" description="The last one of the previous page"/>
  </sbe:message>

  <!-- The last Logon with this SenderCompID that the gateway has refused. -->
  <sbe:message name="RefusedLogon" id="468" sinceVersion="5">
    <field name="timeNs" id="1" type="int64"/>
    <field name="count" id="2" type="int64" description="Of refusals with this SenderCompID since the gateway's start"/>
    <data name="senderCompId" id="3" type="Text" description="Empty if the input was not a FIX message"/>
    <data name="remoteHost" id="4" type="Text"/>
    <data name="cause" id="5" type="Text"/>
  </sbe:message>

  <sbe:message name="SetInstrumentPhase" id="441" sinceVersion="5">
    <field name="phase" id="1" type="InstrumentPhase"/>
    <field name="durationNs" id="4" type="int64" description="If positive, an auction ends by itself after this time"/>
    <data name="symbols" id="2" type="Attributes" description="Separated by tabs, or empty for all instruments"/>
    <data name="reason" id="3" type="Text"/>
  </sbe:message>

  <!-- Uncrosses the auctions whose end has come, earliest first, up to a fixed amount of work. -->
  <sbe:message name="UncrossAuctions" id="446" sinceVersion="5"/>

  <!-- Gives the feeds the indicative price of each auction in a range of instrument indexes. -->
  <sbe:message name="IndicateAuctions" id="447" sinceVersion="5">
    <field name="firstIndex" id="1" type="int32"/>
    <field name="indexCount" id="2" type="int32"/>
  </sbe:message>

  <!-- Cancels the open orders that match all fields other than 0 or empty. At least one is needed. -->
  <sbe:message name="CancelOrders" id="442" sinceVersion="5">
    <field name="orderId" id="1" type="int64"/>
    <data name="firm" id="2" type="Text"/>
    <data name="senderCompId" id="3" type="Text"/>
    <data name="symbol" id="4" type="Text"/>
    <data name="reason" id="5" type="Text"/>
  </sbe:message>

  <!-- Asks the leader for a ResultPage with a status Report of each open order that matches, as in CancelOrders. -->
  <sbe:message name="ListOrders" id="443" sinceVersion="5">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"/>
    <field name="orderId" id="3" type="int64"/>
    <data name="firm" id="4" type="Text"/>
    <data name="senderCompId" id="5" type="Text"/>
    <data name="symbol" id="6" type="Text"/>
  </sbe:message>

  <!-- Asks the leader for a ResultPage of BookLevels: the bids and then the asks, best first. -->
  <sbe:message name="ListBook" id="444" sinceVersion="5">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"/>
    <field name="isBuy" id="3" type="Flag" description="With a cursor, that of the previous page's last level"/>
    <field name="price" id="4" type="int64" description="Likewise"/>
    <data name="symbol" id="5" type="Text"/>
  </sbe:message>

  <sbe:message name="BookLevel" id="445" sinceVersion="5">
    <field name="isBuy" id="1" type="Flag"/>
    <field name="price" id="2" type="int64"/>
    <field name="quantity" id="3" type="int64" description="May be 0"/>
    <field name="isContinuation" id="4" type="Flag"
           description="Whether the quantity adds to that of the previous page's last level. Otherwise it replaces any earlier one"/>
  </sbe:message>

  <!-- An operator's command. No table of trades exists, so it repeats the trade's two fills. CONFLICT: already cancelled, or the day has closed. -->
  <sbe:message name="CancelTrade" id="453" sinceVersion="5">
    <field name="dayNumber" id="1" type="int32" description="How many days had closed before the trade"/>
    <field name="tradeId" id="2" type="int64"/>
    <field name="price" id="3" type="int64"/>
    <field name="quantity" id="4" type="int32"/>
    <field name="buySessionId" id="5" type="int32"/>
    <field name="buyOrderId" id="6" type="int64"/>
    <field name="buyExecId" id="7" type="int64"/>
    <field name="sellSessionId" id="8" type="int32"/>
    <field name="sellOrderId" id="9" type="int64"/>
    <field name="sellExecId" id="10" type="int64"/>
    <field name="previousTradeId" id="12" type="int64" description="From the buyer's fill, like the next field"/>
    <field name="previousPrice" id="13" type="int64"/>
    <data name="reason" id="11" type="Text"/>
  </sbe:message>

  <!-- Asks a matcher for a ResultPage of an OpenDay, and then of that day's next fills, trade cancels and RecordLosts, if any. -->
  <sbe:message name="ListTrades" id="454" sinceVersion="5">
    <field name="commandId" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64" description="A position in the report store, or 0 to start"/>
    <field name="firstTradeId" id="3" type="int64" description="The listing starts at most 4 MiB of the store before this trade"/>
    <field name="endPosition" id="4" type="int64" description="That of the first page's OpenDay, or 0 to start"/>
  </sbe:message>

  <!-- A command of the leader, at a time that it has drawn: the calendar's auction with this scheduled end ends now. -->
  <sbe:message name="EndScheduledAuction" id="456" sinceVersion="5">
    <field name="scheduledEndNs" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="OpenDay" id="455" sinceVersion="5">
    <field name="dayNumber" id="1" type="int32" description="How many days have closed"/>
    <field name="endPosition" id="2" type="int64" description="Of the report store"/>
  </sbe:message>

  <!-- Overload: template IDs 480 to 499. -->

  <!-- Order history on disk: template IDs 500 to 519. -->

  <!-- 500 and 501 are the blocks and index pages in the report store, which have an SBE header only. See docs/order-history.md. -->

  <!-- Leader to gateway: a request of the session has made matching wait for a read of the order history. -->
  <sbe:message name="HistoryRead" id="502" sinceVersion="5">
    <field name="sessionId" id="1" type="int32"/>
  </sbe:message>

  <!-- The leader slows the eviction of finished orders while its engine is busy. -->
  <sbe:message name="SetEvictionLevel" id="503" sinceVersion="5">
    <field name="level" id="1" type="int32" description="From 0, which evicts nothing, to 8, the initial level"/>
  </sbe:message>

  <!-- From a promotion to a spare learner, which uses these logins until its own subscribers.csv is newer. -->
  <sbe:message name="ReplaceSubscribers" id="330" sinceVersion="6">
    <field name="commandId" id="1" type="int64"/>
    <data name="content" id="2" type="Payload" description="Of a subscribers.csv"/>
  </sbe:message>

  <!-- Quarantine: template IDs 520 to 539. -->

  <!-- An item of a QuarantineState. From an operator, it asks a replica to store the phase. -->
  <sbe:message name="Quarantine" id="520" sinceVersion="5">
    <field name="commandId" id="1" type="int64"/>
    <field name="phase" id="2" type="QuarantinePhase"/>
    <field name="entryTerm" id="3" type="int64"/>
    <field name="entryIndex" id="4" type="int64"/>
    <field name="requestOffset" id="5" type="int32"
           description="Of the OrderRequest in the uncompressed entry"/>
    <field name="precedingExecId" id="6" type="int64"
           description="The last one before the request"/>
    <field name="mayHaveSentReports" id="7" type="Flag"
           description="An earlier step of the request had reports, or an earlier process may have applied it"/>
    <data name="session" id="8" type="Text"/>
    <data name="clOrdId" id="9" type="Text"/>
    <data name="symbol" id="10" type="Text"/>
    <data name="cause" id="11" type="Text"/>
  </sbe:message>

  <!-- Asks any node for a ResultPage with its QuarantineState. -->
  <sbe:message name="QueryQuarantine" id="521" sinceVersion="5">
    <field name="commandId" id="1" type="int64"/>
  </sbe:message>

  <!-- Also sent between replicas, then with the markers only, and stored in a replica's file. -->
  <sbe:message name="QuarantineState" id="522" sinceVersion="5">
    <field name="appliedIndex" id="1" type="int64"
           description="From a gateway: an index at or after the registration of its process"/>
    <field name="blockedIndex" id="2" type="int64"
           description="The entry before which the replica waits, or 0. A peer answers any other value with its own state"/>
    <field name="receivedExecId" id="3" type="int64"
           description="The highest that a gateway has got, or -1"/>
    <data name="requests" id="4" type="Payload"
          description="Quarantine items"/>
  </sbe:message>
</sbe:messageSchema>
