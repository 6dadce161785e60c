# The refusal of an unsupported field lost routing fields or the tag

**Found by** a model that tested matching and the trading controls.

**Symptom.** The OrderCancelReject of a replace with 18=6 lacked the order's 128 and 57. With seven Parties, the text did not name the tag.

**Cause.** `Attributes.addRefTag` wrote the tag where routing fields go, so it replaced the order's. Near 240 bytes it did not fit.

**Fix.** It follows the separator, and from cluster version 4 has room beyond the limit of the regulatory fields.

**Tests.** `RegulatoryFieldsTest.refusedTagIsNoRoutingField` and `refusalNamesItsTagBesideAnyAmountOfRegulatoryFields`. The script holds.

**Cost.** None.
