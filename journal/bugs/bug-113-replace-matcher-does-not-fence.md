# `replace-matcher` did not fence the old process

Found by a model that tested the loss of a site.

## How it showed

Two of five matchers were cut off and replaced. When they reached a third one again, two majorities led. One sell order filled twice,
and an accepted order was lost. If the partition simply ended, the replacements exited.

## Cause

The command only changed the address that the others dial. A matcher dials every lower ID, and nothing told its two processes apart
but their start times, by which `DuplicateDetector` stopped the later one.

## Fix

[Generations](../decisions/fencing.md).

## Test

`FencingTest` on real processes, `FencingScenarioTest` and `FencingModelTest`. With the comparison of generations turned off, 37 of the 40 seeds of
`ReplacementSimulationTest` fail.
