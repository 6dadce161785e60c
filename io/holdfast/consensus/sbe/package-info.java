/* Generated SBE (Simple Binary Encoding) message codecs.*/
/**
 * null
 */
package io.holdfast.consensus.sbe;
