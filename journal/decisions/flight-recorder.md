# A flight recorder

## Problem

The slowest leader faults of three releases were "for an unknown cause". The histograms say that a stage was slow, but not when, and
`perf` must be running before the incident.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| A trace of each request, with its ClOrdID | It costs a clock reading and a cache line per request and stage, and the IDs would have to travel in the log. |
| JDK Flight Recorder | It knows no stage of an order, and its files must be fetched from 17 hosts. |
| A gateway tells all matchers to save after a slow request | It needs a message, and fails in the partitions that it should explain. |
| **Each histogram keeps its peak, and a thread samples the peaks** | The event loops pay one comparison per recorded duration, and no clock reading. The simulation does not change. |

## Choices

- The interval is 10 ms. A duration is exact, but its end is known only to that interval.
- Each node decides alone what to save, at 10 ms and three times the stage's mean. A request of 20 ms has such a stage on
  the node that delayed it, unless three or more stages share the delay.
- The lines and the operator's query are those of the history, so there is no new message. The files rotate, which the
  history's replication cannot follow, so they are not copied.
- The recorder's thread writes the files itself, so a hung disk stops only the recorder.
