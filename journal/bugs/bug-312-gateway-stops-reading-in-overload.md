# Bug 312: in an overload at the venue's size, gateways almost stop reading

**Found by:** two models that measured the overload at full size. **Open, untraced, and a regression from 0.4.0.**

**On one machine,** `bench overload` ran for 16 s at 1.5 times 80,143 requests/s with a leader kill, three times for each release, alternately, with about 0.1% of steal time:

| | 0.4.0 | b5bc8234 |
| --- | --- | --- |
| First responses after over 2 s | 0 | 280,204, 126,825, 316,172 |
| The longest wait for an outcome, s | 1.4 to 1.7 | 10 to 13 |
| The light firms' refusals | 92, 288, 36 | 332, 0, 498 |
| Their p99, s | 0.5 to 1.1 | 0.9 to 6.3 |
| Accepted, % of the capacity | 93 to 111 | 88 to 90 |

**[On separate machines](../measurements/limits-of-0.5.0-on-separate-machines.md),** two or three of twelve gateways read 300 to 5,000 of 55,000 requests/s for 10 to 30 s, also without steal time.
The same followed a power loss. No order was lost or answered wrongly.

**Leads:** [The credit](../decisions/backlog-credit.md) stops reading the firms above an equal share, where 0.4.0 answered them from its journal. On the separate machines, `gateway_buffer_bytes` stayed at
half of its budget meanwhile, which `OrderFlow.isFull` acts on. Neither is verified, and no scenario shows it yet.
