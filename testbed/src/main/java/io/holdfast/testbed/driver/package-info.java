/**
 * Owns a checked open-loop load that takes the place of the gateways and speaks their protocol to the matchers. Depends
 * on the gateway's cluster client and on loadgen's workload.
 */
package io.holdfast.testbed.driver;
