/** Owns the links to the other members and encodes what is sent on them. Depends on the platform and on storage's types. */
package io.holdfast.consensus.wire;
