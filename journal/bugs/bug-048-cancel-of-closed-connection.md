# A cancel without a notice executed after its broker had given it up

**Found by** a model that tested outages, held cancels and drains.

**Symptom.** A gateway froze for 12 s. Its broker sent a cancel, moved, gap-filled it and saw the order open. The gateway
then continued, and the order was cancelled.

**Cause.** In a long outage a request is due at once, so it was held before the gateway had read the end of the stream behind
it.

**Fix.** Before it responds to late requests, the gateway reads the socket as far as its read-ahead of 256 KiB allows. The
requests of a closed connection end with its epoch.

A model that tested this fix hid the close behind 2,500 orders. After a pause of 2 s or more, a gateway now reads for 1 s
before it responds to late requests.

**Tests.** `LateRequestScenarioTest.holdsNoCancelThatIsReadAfterItsBrokerHasLeft`.

**Cost.** One more read for each batch of late responses.
