# Contradictions and stated limits that remain in 0.5.0

A model that had read the manual of 0.4.0 listed fourteen contradictions between its pages. Another compared them with the manual of 0.5.0.

| subject | state |
| --- | --- |
| One leader failure causes no reject | Not kept near the capacity or in an overload. The guarantees now name that limit, and it is a known issue. |
| The surviving sites get no reject | The same. |
| A pending notice has exactly one outcome | Not kept if every disk with the request is lost. The pages for brokers now say so, and it is a known issue. |
| Light firms are served as usual in an overload | Not kept at the venue's size or on a saturated network. Both are known issues. |
| A refused Logon changes no session | Not kept in the instant before a valid Logon's reply. The pages agree, and it is a known issue. |
| A repeat has 97=Y | Not kept after a gateway's disk is restored from an image. The pages agree, and it is a known issue. |
| The time of a matcher's return | The guarantees now also have the longer times of a large day. |
| Sizing for an outage, a MsgSeqNum that is too low, a refused replace's ClOrdID, the order history, the uncross's price, feed sessions, and rollback | The pages agree. |

These stated limits were examined, and no fix was built.

| limit | why it stays |
| --- | --- |
| A FIX subscriber that moves to another learner misses the trades in between | A FIX subscription has no position from which to continue. A replay from a trade ID would be a new request. The order-by-order feed continues without a gap. |
| A promotion does not fence the old cluster | The promoting host may reach none of its nodes, and an old majority that is only cut off cannot tell that from a lost standby. It could be fenced only if it needed the standby's consent to trade. |
| Self-trade prevention does not apply to an uncross | Its modes name an incoming and a resting order, and an uncross has no incoming one. A rule for auctions would be a new policy. |
| A static band stays centred on an auction whose trades are all cancelled | The band's spare column could hold the auction's last trade ID, and a cancel that steps back past it could move the centre to the reference price. That changes a stated rule, and the load checker would have to follow the cancels too. The next trade outside the band moves it. |
| One bad byte in the same compressed block on every matcher loses that block | No intact copy is left. A backup has one. |
