# A gateway loaded the compression library only under load

Found by a model that read the code for its assumptions about the JDK and Linux.

## How it showed

By reading: on a `noexec` temporary directory, a gateway would start, and die at its first compressed block.

## Cause

Only matchers loaded the library at start-up.

## Fix

Every node does if `link_compression` is on, and otherwise exits with the remedy.

## Test

`HostEnvironmentTest.gatewayDoesNotStartWithoutCompressionLibrary`.
