/** Owns the parameters of a load run. Depends on the config module and on the checker's options. */
package io.holdfast.loadgen.options;
