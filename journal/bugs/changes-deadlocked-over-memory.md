# Changes that held memory and waited for more stood still for 15 s

**Found by** the model that wrote [the budget](../budgets.md).

**How it showed.** In a test: two changes of one user each held 45 MiB and asked for 50 more. Neither moved until one timed out, and their user's new requests waited behind them.

**Cause.** A change is admitted with 32 MiB free beside it. Only a timer ended the wait of those that grew by more.

**Fix.** A request that waits for more says what it holds. When all that keeps it out is held by requests that wait too, the pool refuses one at once: the smallest of the user who has most. A body that grows within a known bound, such as a commit's, is never chosen.

Refusing nobody would need each change's greatest need in advance, which a manifest or a git fetch does not have. Letting one overdraw the budget would break the promise about `--memory`.

## Cost

The change that gives way still gets a 503, as it did after 15 s.

## Tests

`TestChangesThatWaitOnlyForEachOtherDoNotWaitOutTheirTime`, `TestAChangeWaitsForOneThatIsStillAtWork`, `TestAGrowingBodyOutlastsADeadlock`.
