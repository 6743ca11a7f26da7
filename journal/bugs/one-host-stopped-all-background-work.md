# One host that answered "101 Switching Protocols" stopped placement, cleanup and backups

A tester, which is a model, put a proxy before one of 40 hosts. It answered with a 101 and then stayed silent. After 80 small bundles nothing was placed any more.
One such answer to a listing made every later `gc` and `control backup` hang. `status` said "Safe".

## Cause

Calls between nodes took every status under 300 for success. After a 101, Go's HTTP client hands over the bare connection as the body, and neither a deadline nor a cancellation ends a read of it.

## Fix

A status under 200 fails the call, and closes the connection. The peers of `granary pull` accept only a 200, so they did not have the mistake. Its calls to a hub did, and refuse a 101 too. It costs nothing.

## Test

`TestAPeerCannotHoldACallBySwitchingProtocols` in `internal/rpc`.
