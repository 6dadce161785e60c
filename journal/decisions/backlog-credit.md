# The backlog's credit

## Problem

Cancels and replaces cost the matchers work whatever the gateway answers. Beyond the capacity they became records, which had no bound and went
ahead of every request of their gateway. Once the stream was 1.4 s long, every request was late and extended it ([bug 172](../bugs/bug-172-backlog-feeds-itself.md)).

## Design

| part | class | does |
| --- | --- | --- |
| Order | `RequestBarriers`, `RefusalBarriers` | A request waits only for an outage's records, and for its own session's responses to earlier requests. |
| Share | `ClusterClient.offerRecord` | The other records get an admission window of the requests' size, a quarter of it while a light firm is overdue, and half of the bytes and slots. |
| Bound | `BacklogCredit` | A firm is not read while its untransmitted cancels, replaces and records exceed a second's commits of the whole cluster, or two of its gateway. Nor is one above an equal share, while the total exceeds that and four seconds of the gateway's own. |
| Rejects | `SheddingPolicy` | A replace's wait in the socket counts towards its 1.2 s, so the excess still gets 380=4. Its record omits the attributes. |

The credit counts only untransmitted work, so it never empties the window. The share is among the firms that have a backlog, and a session without one is
always read. In an outage the credit is lifted, and the backlog is added to the limit. That addition falls by one byte for eight committed ones, so a recovery
that makes progress is never slowed, and one that makes none ends.

## Options

| option | result |
| --- | --- |
| No replace is shed, and the excess waits in the socket | The interface promises 380=4. A firm's cancel waited 13.5 s behind its own replaces. |
| A share among all configured firms | It stalled a light firm for 8 s after an outage. |
| A replace is refused only at the head of its queue | Not built. Each cancel between two replaces would wait for a round trip. |
| One barrier for each session | Not built. A flood appends a run every 5 ms, so the requests that it keeps would never be transmitted. |
| A limit of one second's commits throughout, uncommitted records included | Light firms had no reject, but 7,000 to 15,000 cancels a second still became holds, with 3 to 9 MB of records. A hold has more bytes than its request. |
| A third of that after a second without credit, and only untransmitted records | It suits one flooding firm. With hundreds of firms, a share was about seven requests, and an ordinary overload never left that state ([bug 312](../bugs/bug-312-gateway-stops-reading-in-overload.md)). |
| That limit for each firm by itself, from the cluster's commits, and a larger one for the total | Chosen. |
| Cancels pass their session's refused replaces | Not built. A later request may name or reuse any of those ClOrdIDs, so the gateway would have to decide for the matchers. |

## What remains

A refused replace uses up its ClOrdID, so the matchers must apply it. A flood beyond that rate must queue somewhere without end, and the session's cancels
take effect in order behind it. It now waits in the flooding firm's socket, so that firm's first responses are late too, where they used to come from the
journal. `BacklogScenarioTest` has the expected failure.
