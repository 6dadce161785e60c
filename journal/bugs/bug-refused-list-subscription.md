# A refused SecurityListRequest still subscribed

**Found by** a model that tested status messages, as a lead.

**Symptom.** A subscription that got 560=4 received later instruments all the same. It was reproduced in the engine alone.

**Cause.** `StatusPublisher` stores the subscription before the answer gets its turn, at which it may be throttled.

**Fix.** From cluster version 4 that refusal ends the subscription, unless a later request has replaced it.

**Tests.** `Version4RulesTest.throttledSecurityListRequestMakesNoSubscription`.

**Cost.** None.
