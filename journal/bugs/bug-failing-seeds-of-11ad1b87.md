# The failing seeds of 11ad1b87

A model read each trace on that commit.

| seed | verdict | evidence |
| --- | --- | --- |
| 5070000121 | Product, [fixed](bug-stalled-gateway-io-cancels-orders.md) | |
| 5070000945 | Documented, with a retention of 0 | The operator sent a close at 0.615 s, and the gateway's output stopped reaching the broker at 0.623 s. 34=108 to 111, of the day before, were reclaimed although the broker had not read them: a report counts as delivered once it is written. With a retention of 60 s and the same 56 faults, all four are resent and the seed passes. The simulation avoids such closes only after a gateway fault has begun. It is unchanged. |
| 5070003010, 5070003700, 5070007880 | Probably the [known issue](bug-window-limited-leader-stays.md) of a raised failure timeout | Each has a timeout of 50 ms and a faulty leader that stays within it: a delay of 24 ms, CPU waits of 25 ms, and 10 Mbit/s. In the first two, the notice came 30 and 10 ms after the fault that the failure names, so the earlier fault caused it. |
| 5070005740 | Product, [open](bug-slow-link-keeps-follower-behind.md) | |
| 5070011778 | Probably the known issue of evicted orders | In an outage, a cancel of a refused order got no notice, and its outcome after 2.0003 s. The gateway's cache was not inspected. |
| 4040002683, 24000558 | Both pass | |
| 5040001376 | Still fails, as [explained before](../decisions/simulation.md) | The only copies of a held cancel were unreachable at the Logon, so it may be overtaken. It named an order with 380=4, and cancelled nothing. |
