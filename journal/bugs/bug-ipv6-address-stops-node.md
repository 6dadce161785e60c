# An IPv6 address stopped a node without IPv6

Found by a model that checked assumptions about outside systems.

**How it showed.** The event loop died with `UnsupportedAddressTypeException` when it dialled the address.

**Cause.** `NioConnection` caught only `IOException`.

**Fix.** It is a failed connection like any other.

**Test.** `Ipv4OnlyHostTest`.

**Cost.** None.

**On a cluster.** With IPv6 turned off in the JVMs, `replace-matcher --host ::1` stopped both other matchers and the gateway of 0fc5799f. With the fix,
they ran on and acknowledged an order.
