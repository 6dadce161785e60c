# The scheduled close

## Problem

The leader looked at the clock every 100 ms, first 100 ms after its election, and then proposed the close. Orders overtook
it: after an outage across the close, a day order filled 5 s late, and the close then expired the new order. A healthy
leader had the same window of up to 100 ms.

## Options

| option | verdict |
| --- | --- |
| The leader checks before each proposal | The log stamps the entry afterwards, so a window stays, and it grows once consensus has its own thread. |
| The log holds the next close, and the leader adds the following one | After each close the engine has no next one for a commit. An outage that starts then, or ends just before a close, has the old fault. |
| The log holds the time zone's name | Replicas with different time zone rules would diverge, and so would a replay after an update of the JDK. |
| The log holds 16 anchors: closes that repeat every 24 hours until the next (built) | The engine decides from an entry's timestamp alone. They cover about eight years of daylight saving time, and a leader replaces them when its own next close differs. |

The anchors use further rows of an existing state region, because commit fbf729a refuses an image with an unknown region
during a rolling upgrade. An empty entry closes nothing: a new leader stamps its first one even without an agreed time.
