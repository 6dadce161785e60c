/** Rules on the dependencies of the product's classes. */
package io.holdfast.systemtests.architecture;
