# Audit of the fixes of bugs 113 to 133

A model that wrote none of these fixes compared each bug with its journal entry, the test sources, the known issues and
[the attempts to break it](attempts-on-bugs-113-to-133.md). It reverted no fix. That a test fails without its fix rests on the entries, on expected failures
that became ordinary tests, and on the scripts, which show their bugs on 11ad1b87.

Each bug has a fix, an entry and tests that still exist. The scripts ran on 33076ca3, on real processes.

| bug | script | what remains |
| --- | --- | --- |
| 113 | Both hold | |
| 114 | None | [The run with 16 GB](../measurements/storage-limit.md) was valid in one of five attempts, on 9110fd8e. |
| 115 | None | A ResendRequest that arrives over 250 ms after a request that overtook it. Its entry has no proof that no fix exists. |
| 116 | None | An outdated MsgSeqNum still passes for a reset. The interface allows that, since the resent cancels are refused. |
| 117 | None | Notices after a missed close, with [a checked proof](../decisions/indistinguishable-cases.md). One wrong notice after a reused ClOrdID is a new known issue (`RefusedReplaceNoticeScenarioTest`). |
| 118 | Holds | A block image of the gateway's disk, as a trade-off in the same file |
| 119 | Not run again; both held on fcb93a2b | |
| 120 | None | A reboot of every matcher, with a checked proof. The attempt on it was a reading of the code. |
| 121, 122, 124, 126, 127, 128, 131, 132, 133 | Hold | |
| 125 | A copy holds, with 59=5 as the unsupported TimeInForce. The original's 59=6 is now accepted. | A refused duplicate's row has the first order's terms, like its FIX message. |
| 123, 129, 130 | None | |

The test of bug 118 is back, and the short cases of `OverdueCancelScenarioTest` sell for 3 s again. `ReleasedDataTest` opens data, a backup and an archive of 11ad1b87, and passes on 9b9f3777.

## The ten older scripts that did not hold unchanged

This review read the scripts' descriptions and [their results](../measurements/feeds-overload-history-and-sites-check.md#the-113-reproduction-scripts), and did not run them.

| scripts | allowed by |
| --- | --- |
| `archive_move_after_restore_blocks_export`, `download_keeps_segment_of_lost_history`, `second_restore_reports_first_loss_time` | `local up` "returns 0 once orders can be accepted", and bug 130 is its exit code 0 during a suspension. |
| `cancel_of_refused_order_cancels_other_order`, `held_cancel_cancels_other_order` | They assume that the ClOrdID of a replace with 380=4 is free. The interface now says "it is used up". |
| `outage_lifts_storage_restriction` | A firm whose "refused requests would otherwise fill the disk" has "its sessions logged out with the cause". |
| `can_stop_counts_cut_off_follower_in_upgrade`, `old_rekey_narrows_venue_drop_copy`, `orders_from_before_activation_are_unknown` | They run beside fbf729a, and the fix of bug 129 is to "stop serving cluster versions below 4". They were not ported to 11ad1b87, since their causes were fields and rules of fbf729a. |
| `fast_clock_drags_agreed_time` | It needs no change: it holds where libfaketime is installed. |
