# Open: a held request can be overtaken without a Logon

**Found by** a model that read the project's history and documents.

**Symptom.** The matchers have a session's second held cancel but not its first, and the gateway is silent for 10 s. The
outcomes arrive in reverse order. After a gateway crash, a resent request can also be refused a second time, or be answered
after a later held cancel.

**Cause.** The second cancel must be applied once a majority is back, and the first is on no reachable node. Likewise, only
the crashed gateway knew of the first refusal, and held cancels precede the Logon reply and so any resend.

**Tried.** Waiting without a limit would keep the order, but lets an order trade although its cancel is at hand. One of the
two promises must give, so the timeout stays. Two avoidable cases are fixed: [47](bug-047-copy-behind-a-gap.md) and
[48](bug-048-cancel-of-closed-connection.md). The checkers' exceptions for overtaking were not narrowed.

**Tests.** `HeldCopyScenarioTest.keepsTheOrderOfCancelsWhoseGatewayStaysSilent` is expected to fail.
