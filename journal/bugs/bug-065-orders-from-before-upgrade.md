# After an upgrade from fbf729a, that day's earlier orders were unknown

**Found by** a model that tested upgrades.

**Symptom.** A cancel by OrderID of an order that had filled before the activation got "Unknown order". Notices had 37=NONE
for it, and for an open order's earlier ClOrdID.

**Cause.** The list of finished orders began at the activation, and a gateway took a load from before it for complete.

**Fix.** The activation lists the day's finished orders in one pass. Doing that in the background scan would have made a
lookup depend on when a replica built its cache. A reply says whether the list is whole, and a gateway repeats a partial load
after the activation. A 380=4 refusal under cluster version 2 was never recorded, so it still ends with its connection.

**Tests.** `ClOrdIdChainScenarioTest.loadsTheDaysEarlierOrdersOnceAnUpgradeIsActive`.

**Cost.** One pass over all orders at an activation from version 2 to 4, not measured. A new field in `OpenOrders`.
