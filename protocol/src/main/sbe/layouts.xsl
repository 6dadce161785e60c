<?xml version="1.0" encoding="UTF-8"?>
<!-- Lists each message's fields for MessageLayout. The offsets and sizes are those of the generated decoders. -->
<xsl:stylesheet version="1.0" xmlns:xsl="http://www.w3.org/1999/XSL/Transform" xmlns:sbe="http://fixprotocol.io/2016/sbe">
  <xsl:output method="text" encoding="UTF-8"/>

  <xsl:template match="/">/* Generated from schema.xml by layouts.xsl. */
package io.holdfast.protocol.sbe;

import java.util.List;
import java.util.Map;

public record MessageFields(int templateId, int sinceVersion, List&lt;FixedField&gt; fixedFields, List&lt;DataField&gt; dataFields) {
    public record FixedField(int sinceVersion, int offset, int length) {}

    public record DataField(String name, int sinceVersion, int prefixSize) {}

    public static final Map&lt;Class&lt;?&gt;, MessageFields&gt; BY_DECODER_CLASS = Map.&lt;Class&lt;?&gt;, MessageFields&gt;ofEntries(
    <xsl:for-each select="//sbe:message">
      <xsl:if test="position() > 1">,</xsl:if>
      Map.entry(<xsl:value-of select="@name"/>Decoder.class, new MessageFields(
          <xsl:value-of select="@name"/>Decoder.TEMPLATE_ID,
          <xsl:value-of select="sum(@sinceVersion)"/>,
          List.of(<xsl:apply-templates select="field"/>),
          List.of(<xsl:apply-templates select="data"/>)))
    </xsl:for-each>);
}
</xsl:template>

  <xsl:template match="field">
    <xsl:variable name="prefix" select="concat(../@name, 'Decoder.', @name)"/>
    <xsl:if test="position() > 1">,</xsl:if>
    new FixedField(<xsl:value-of
      select="concat($prefix, 'SinceVersion(), ', $prefix, 'EncodingOffset(), ', $prefix, 'EncodingLength())')"/>
  </xsl:template>

  <xsl:template match="data">
    <xsl:variable name="prefix" select="concat(../@name, 'Decoder.', @name)"/>
    <xsl:if test="position() > 1">,</xsl:if>
    new DataField("<xsl:value-of select="@name"/>", <xsl:value-of
      select="concat($prefix, 'SinceVersion(), ', $prefix, 'HeaderLength())')"/>
  </xsl:template>
</xsl:stylesheet>
