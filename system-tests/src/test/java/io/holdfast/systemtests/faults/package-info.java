/** Tests real processes under load and faults, with the history checker's verdict. */
package io.holdfast.systemtests.faults;
