# An unsubscription that was "not executed" took effect

**Found by** a model that tested with broker engines.

**Symptom.** A SecurityStatusRequest with 263=2 got 380=4 in an outage, and later halts were not reported.

**Cause.** Every status request was refused, also one that a matcher had seen and that changes a subscription.

**Fix.** Such a request gets 380=0, with the text "Matching engine unavailable; the request may still take effect". It may
already be in the log, so nothing can make 380=4 true.

**Tests.** `LateRequestScenarioTest.saysThatATransmittedUnsubscriptionMayStillTakeEffect`.

**Cost.** A new stored reject reason. From cluster version 4.
