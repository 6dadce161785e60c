/** Unmodified third-party FIX engines, with dictionary validation on, trading through failures. */
package io.holdfast.systemtests.clients;
