# Another firm's trades slowed the maker's firm

Found by a model that tested access, budgets and fairness.

**How it showed.** While one firm took 5,000 lots a second from a large order, the maker's firm got 10 to 17 acknowledgements
a second.

**Cause.** Every fill of the order that a session's last answer named was charged as a taker's.

**Fix.** Only fills with that answer's TransactTime are charged.

**Test.** `SessionAdmissionTest.chargesNothingForLaterFillsOfTheLastAnsweredOrder`.

**Cost.** None. A maker still pays for fills in the log entry of its own request.
