# A push with --delete never ended, and ranks waited for a refused step

A model found both, as an independent tester.

**A busy branch.** The gateway listed a branch of 200,000 files, and named that commit as the parent. Evaluators committed four times a second, so the parent was always stale, and it listed again without end.
The command now applies the patterns to whatever has changed since the listing. Catching up in the gateway would only have made the race shorter.
The command's work is bounded, by 25,000 changes and by the bytes of paths times patterns. Past that, the gateway lists again as before.
`TestAStepDeletesWhatItsPatternsMatchOnABranchThatHasMovedOn` fails without the fix. The price is that `format/fnmatch` is now part of the state machine.

**An oversized step.** Only a refusal by the catalog was passed on to the other ranks. The gateway's own, for lack of memory, reached only the last rank, and the rest waited for `--timeout`.
Now every final refusal fails the step, and paths are counted before memory is reserved, so that the message names the real limit. `TestEveryRankIsToldOfAGatewaysRefusal` fails without the fix.
