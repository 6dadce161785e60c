<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.holdfast.marketdata.sbe" id="3" version="1"
                   byteOrder="littleEndian" description="Holdfast's order-by-order feed">
  <!--
    Each SoupBinTCP Sequenced Data packet holds one message. Prices are in units of 1e-8. Every message starts with
    timestampNs, the time of its log entry in nanoseconds since 1970 UTC, and flags.
    A later version may append fields to a block, and add messages. A subscriber skips what it does not know.
  -->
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
    <composite name="Bytes">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <type name="SessionName" primitiveType="char" length="10" characterEncoding="US-ASCII"/>
    <type name="Isin" primitiveType="char" length="12" characterEncoding="US-ASCII"/>
    <type name="Currency" primitiveType="char" length="3" characterEncoding="US-ASCII"/>
    <type name="Mic" primitiveType="char" length="4" characterEncoding="US-ASCII"/>
    <set name="Flags" encodingType="uint8">
      <choice name="endOfBatch" description="After this message, the subscriber's books equal the venue's.">0</choice>
    </set>
    <enum name="Side" encodingType="char">
      <validValue name="BUY">B</validValue>
      <validValue name="SELL">S</validValue>
    </enum>
    <enum name="TradingPhase" encodingType="char">
      <validValue name="CLOSED">C</validValue>
      <validValue name="AUCTION">A</validValue>
      <validValue name="CONTINUOUS">T</validValue>
      <validValue name="HALTED">H</validValue>
      <validValue name="DELISTED">D</validValue>
    </enum>
  </types>

  <!-- Starts a feed session, and follows each DayEnded. -->
  <sbe:message name="DayStarted" id="1">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="day" id="3" type="int32" description="The number of trading days that have ended"/>
  </sbe:message>

  <!-- Follows the removal of the day orders. Good-till-cancel orders stay. -->
  <sbe:message name="DayEnded" id="2">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="day" id="3" type="int32"/>
  </sbe:message>

  <!-- Precedes every other message about its instrument, and repeats if the definition changes. -->
  <sbe:message name="InstrumentDefined" id="3">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="tickSize" id="4" type="int64"/>
    <field name="lotSize" id="5" type="int64"/>
    <field name="isin" id="7" type="Isin" description="All zeros if the instrument has none, like the next two"/>
    <field name="currency" id="8" type="Currency"/>
    <field name="mic" id="9" type="Mic"/>
    <data name="symbol" id="6" type="Text"/>
    <data name="tickTable" id="10" type="Bytes" description="Pairs of int64, by rising price: from the first on, the second replaces tickSize"/>
  </sbe:message>

  <!-- An instrument's phase from now on, which may equal the previous one. -->
  <sbe:message name="PhaseChanged" id="4">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="phase" id="4" type="TradingPhase"/>
  </sbe:message>

  <!-- An order joins the back of its price level. A replace that loses priority removes the order and adds it again. -->
  <sbe:message name="OrderAdded" id="5">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="side" id="4" type="Side"/>
    <field name="orderId" id="5" type="int64" description="OrderID(37) of the owner's reports"/>
    <field name="price" id="6" type="int64"/>
    <field name="quantity" id="7" type="int64"/>
  </sbe:message>

  <!-- A replace, or an auction trade that another message shows, takes quantity from an order, which keeps its priority. -->
  <sbe:message name="OrderReduced" id="6">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="side" id="4" type="Side"/>
    <field name="orderId" id="5" type="int64" description="OrderID(37) of the owner's reports"/>
    <field name="price" id="6" type="int64"/>
    <field name="quantity" id="7" type="int64"/>
    <field name="remainingQuantity" id="8" type="int64"/>
  </sbe:message>

  <!-- A resting order trades quantity. It leaves the book if remainingQuantity is 0, with no OrderRemoved. -->
  <sbe:message name="OrderExecuted" id="7">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="side" id="4" type="Side"/>
    <field name="orderId" id="5" type="int64" description="OrderID(37) of the owner's reports"/>
    <field name="price" id="6" type="int64"/>
    <field name="quantity" id="7" type="int64"/>
    <field name="remainingQuantity" id="8" type="int64"/>
    <field name="tradeId" id="9" type="int64" description="SecondaryExecID(527)"/>
    <field name="tradePrice" id="10" type="int64"/>
  </sbe:message>

  <!-- An order leaves the book with all of its quantity. -->
  <sbe:message name="OrderRemoved" id="8">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="side" id="4" type="Side"/>
    <field name="orderId" id="5" type="int64" description="OrderID(37) of the owner's reports"/>
    <field name="price" id="6" type="int64"/>
    <field name="quantity" id="7" type="int64"/>
  </sbe:message>

  <!-- A trade that changes no visible order. -->
  <sbe:message name="HiddenTradeExecuted" id="9">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="tradeId" id="4" type="int64"/>
    <field name="tradePrice" id="5" type="int64"/>
    <field name="quantity" id="6" type="int64"/>
  </sbe:message>

  <!-- An operator has cancelled a trade. No book changes. -->
  <sbe:message name="TradeCancelled" id="10">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="tradeId" id="4" type="int64"/>
    <field name="tradePrice" id="5" type="int64"/>
    <field name="quantity" id="6" type="int64"/>
  </sbe:message>

  <!-- About once a second: the result if the auction ended now. Both values are 0 if nothing would trade. -->
  <sbe:message name="AuctionIndicated" id="11">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="price" id="4" type="int64"/>
    <field name="volume" id="5" type="int64"/>
  </sbe:message>

  <!-- Starts a snapshot. InstrumentDefined, PhaseChanged and OrderAdded follow, with orders in time priority. -->
  <sbe:message name="SnapshotStarted" id="12">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
    <field name="session" id="3" type="SessionName"/>
    <field name="nextSequenceNumber" id="4" type="int64" description="The first message of the session that the snapshot lacks"/>
    <field name="day" id="5" type="int32"/>
    <field name="orderCount" id="6" type="int32"/>
  </sbe:message>

  <!-- Without it, a snapshot is incomplete. -->
  <sbe:message name="SnapshotEnded" id="13">
    <field name="timestampNs" id="1" type="int64"/>
    <field name="flags" id="2" type="Flags"/>
  </sbe:message>
</sbe:messageSchema>
