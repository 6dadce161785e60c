/** What the tests of all modules share. It depends on no other module, and is not part of the release. */
package io.holdfast.testsupport;
