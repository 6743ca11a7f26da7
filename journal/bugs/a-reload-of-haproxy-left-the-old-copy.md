# Reloading HAProxy made the stock client use its old copy

A tester, which is a model, reloaded the supplied load balancer while two clients of release 2.9 downloaded a replaced file again and again. In 43 reloads
each got its old copy 17 or 18 times, with no error. No node had a fault.

## Cause

The old process closed its idle connections at once. A HEAD that was on its way met a closed connection, after which that client uses its cache.

## Fix

`option idle-close-on-response`: the old process closes a connection only after its next answer. The tester tried it, and saw no old copy in 43 reloads.

## Cost

After a reload the old process can stay for 5 minutes, until its idle connections time out.

## Test

The end of `TestHAProxyNeverMakesAClientUseItsOldCopy` in `test/e2e`.
