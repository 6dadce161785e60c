# Bug 133: a host name that resolves to 127.0.1.1

**Symptom:** Each node listened on 127.0.1.1 only, no leader was elected, and no output named that address.

**Cause:** `bind_host` defaults to `host`, and Debian's `/etc/hosts` maps a host's own name to that address.

**Fix:** `BindAddressCheck` ends the start with code 2 if another node's host is not loopback, and otherwise logs a warning. A loopback IP address or `localhost` is taken as intended.

**Rejected:** Listening on every interface in that case. It would open the ports to networks that the operator never named.

**Test:** `BindAddressCheckTest`.
