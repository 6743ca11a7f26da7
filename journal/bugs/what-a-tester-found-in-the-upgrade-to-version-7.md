# What a tester found in the upgrade to version 7

The tester was a model. All but the last came with fixes that had not been released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `--accept-loss` at version 6, a lost owner's name gave a stranger's files | The loss is recorded before the version rises, when the row that pauses mirrors does not exist | Reaching version 7 pauses them if a loss awaits the operator. That includes old losses, so the changelog has a step | `TestALossJustBeforeTheUpgradePausesMirrors` |
| `granary up` failed if `GRANARY_DIR` was exported, and advised emptying the cluster's folder | Its nodes inherited the variable | They do not | `TestUpIgnoresTheDefaultFolderOfANode` |
| The sixth release's `control status` said that no node answers | Its request was refused as too old, and it drops the reason | Any release may read the status, and the changelog says to upgrade the command. We expected the old `control backup` to show the refusal then, but it still says that nobody answers | `TestAnOldCommandStillSeesTheControlNodes` |
| Following the changelog left a local `dir` read-only | The unit protects every other folder | The changelog and the manual say what to do. The tester imitated the mounts, and systemd was not run | None |
| `token create --expires 0s` never expired | Zero was the default | It is refused | `TestATokenThatWouldExpireAtOnceIsRefused` |
