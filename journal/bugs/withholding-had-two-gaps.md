# Two more ways for a restore to publish what was private

**Found by** a tester, which is a model, in [an earlier fix](restore-publishes-a-private-repository.md).

| How it showed | Cause | Fix |
|---|---|---|
| After a restore, a job asked for a private repository and was told that it existed. `republish --all` ran before its first commit, which landed in public | The answer recorded nothing, so the repository counted as unchanged | Such a request marks a withheld repository, and fails if it has been published meanwhile |
| A repository that the backup had as deleted came back public | Only live repositories were withheld | One that was deleted before the last restore comes back private |

## Cost

One more query when an upload asks for a private repository that exists. Version 5: a command, a query and a row.

## Tests

`TestAWithheldRepositoryStaysPrivateOnceAnUploadHasAskedForThat` and `TestARepositoryThatWasDeletedBeforeARestoreComesBackPrivate`.
