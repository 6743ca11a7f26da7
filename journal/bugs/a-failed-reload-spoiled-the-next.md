# A failed reload spoiled the next

**Found by** a model, as an independent tester. All three came from [the keeper](withdrawn-reload-outlived-the-rollback.md), and none was released.

| How it showed | Cause |
|---|---|
| A script started its server and failed, as that was not up yet. Each later release killed the server and failed likewise | What a failed command left was stopped when the next was due |
| A script started its server as another user and failed. The rollback's command never began | The keeper kept the turn until it had killed that server |
| `--exec` did not inherit descriptor 3 | The keeper got the file of turns there |

**Fix.** A command that has ended by itself is over, and what it left runs on, as in the sixth release. No rule can tell a server from a load.
If a stopped command has a process that cannot be killed, the next says so after five seconds, and begins after half of `--exec-timeout` at most.
The keeper needs only its three standard descriptors, since one socket now does the work of two pipes.

**Cost.** A withdrawn release can still be loaded after its rollback in two ways: a script fails and leaves a load in the background,
or a load that cannot be killed outlasts that wait.

**Tests.** Those of `keeper`. `TestWhatAFailedCommandLeavesRunsUntilTheNext` asked for the first cause, and now its successor asks for the opposite.

**Looked at again,** for `test/known/followers/failed_reloads_load_lands_after_the_rollback.py`. Nothing was built, since each rule harms the script that starts its server and fails:

| Rule for what a failed command leaves | Harm |
|---|---|
| The next command waits for it | A server never ends, so the rollback of a failed release would begin only after half of `--exec-timeout`, which is 7.5 minutes |
| The next command runs, but counts as at work until that has ended | `--back --wait` would fail although the server has rolled back |
| The present command runs again when that ends | `--wait` has exited 0 by then, and a server that its operator stops would be started again |
