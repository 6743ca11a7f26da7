# After a restore, a stranger's code was served under the lab's name

**Found by** a model, as an independent tester.

**How it showed.** An organisation was added after the last backup. After the restore, its servers downloaded the upstream hub's repository of the same name, and exited 0.

**Cause.** A name with no account was the upstream's, also in a catalog that had lost accounts.

**Fix.** A restore or an accepted loss stops all mirroring until an operator runs `granary republish --upstream`. `--all` does not count, since it says nothing about missing owners.
Refusing only new owners would not do: the backup may have a stranger's copy from before the name was reserved.

## Cost

No mirror is served until then. Version 7 has one more table, command and query. A loss that is accepted at version 6 stops nothing.

## Tests

`TestNothingIsMirroredAfterALossUntilAnOperatorConfirmsTheOwners`.
`TestARestoreKeepsBucketsWebhooksAndMirrors` expected a new name to be mirrored straight after a restore, which is this bug. It now expects the refusal, runs the command, and goes on as before.
