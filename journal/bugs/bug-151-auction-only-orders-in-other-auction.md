# Bug 151: an order at the opening traded in a closing auction

**Found by** a model that tested the market rules on real processes.

**Symptom.** After `phase auction` and `phase closing_auction`, a buy with 59=2 was filled. The reverse happened too.

**Cause.** `Auctions.changePhase` unparked the orders of the new kind, and left those of the previous one in the book.

**Fix.** From cluster version 6 it parks them again. So does a closing auction that a halt or a new calendar carries over to the next open.

**Test.** `AuctionTest.replacedAuctionParksItsAuctionOnlyOrders`. The model comparison of version 6 also changes the kind of running auctions.

**Cost.** Such an order loses its time priority.
