/**
 * The FIX session protocol of one connection: inbound sequencing, gap recovery, timers and logout, for every supported
 * version. It does no I/O and leaves outbound numbering to its host. Depends on {@code fix.codec} and the protocol.
 */
package io.holdfast.fix.session;
