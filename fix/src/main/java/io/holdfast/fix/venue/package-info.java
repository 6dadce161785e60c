/**
 * The venue's application messages: FIX requests translated to SBE, and stored SBE messages encoded as FIX for each
 * version. Depends on the codec and the protocol module only, and keeps no state between messages.
 */
package io.holdfast.fix.venue;
