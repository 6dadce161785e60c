# The reproduction of the purge's restriction has no verdict

`purge_restricts_other_firms.py` rests 86,000 orders as about 20% of a disk budget of 600 MiB. Since bd45aad9 reserved room for the longest fields of each
order's cancel, they take 53% instead of 19%. That exceeds the firm's equal share, so the script stops with a set-up error.

The script is not wrong: this is the cost of that fix on a small budget. With 40,000 orders, which now take 23%, the promise holds. On 0fc5799f the script shows
the bug at 19%, and not with 40,000 orders, which take 10% there.
