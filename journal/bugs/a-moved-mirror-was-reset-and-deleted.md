# A repository that was once a mirror was reset, and deleted

**Found by** a model, as an independent tester.

**How it showed.** An operator moved a mirror's copy to a team, which committed its own weights there. Anybody's download of the public name put the team's `main` back at the public weights, with no undo.
With no such download, `--mirror-unused` deleted the repository.

**Cause.** Gateways found the copy by its stored name, which went on leading to it as a former name. The catalog took anything with a row in `mirrors` for a mirror.

**Fix.** A repository is a mirror only while a service account has it under a stored name. That covers those that were moved at version 6, handed over, or undeleted under another name.
From version 7 a mirror cannot be moved, since an import that is under way would follow it. Dropping the row at a move, which was the first plan, would have left that race and the earlier moves.

## Cost

To keep a mirror, duplicate it. Upgraded gateways delete no unused mirror until the cluster is at version 7.
A copy that was renamed within the service account, to a name that still ends with its hash, still counts as a mirror and expires.

## Tests

`TestAMirrorCannotBeMoved`, `TestAMirrorThatWasMovedAtVersion6IsAnOrdinaryRepository` and `TestAMovedCopyIsNotTakenForTheMirror`.
The two older tests of package `mirrors` took `admin/copy` for a mirror. They now make a real one, and assert the same.
