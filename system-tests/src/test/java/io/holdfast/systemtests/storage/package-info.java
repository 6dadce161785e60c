/** Real processes on damaged, unknown and earlier releases' files. May depend on the fixture package. */
package io.holdfast.systemtests.storage;
