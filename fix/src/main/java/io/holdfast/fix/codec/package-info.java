/**
 * The FIX tag=value wire format: framing, parsing, validation and encoding, without allocation per message. Instances
 * are reusable and belong to one thread. Depends on Agrona and the protocol module only, and knows nothing of sessions.
 */
package io.holdfast.fix.codec;
