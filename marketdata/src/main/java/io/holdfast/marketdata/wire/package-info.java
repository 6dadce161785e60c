/** Owns the SoupBinTCP packets and what all messages of the feed's schema share. Depends only on the generated codecs. */
package io.holdfast.marketdata.wire;
