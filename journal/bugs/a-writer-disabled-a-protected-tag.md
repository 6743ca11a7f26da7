# A writer disabled a protected tag

A tester, which is a model, protected the tag `20270107`, and had a writer make the tag `imported/20270107000…` on another commit. The release then answered 404 for good.

## Cause

A name of seven or more hex digits is refused when it also starts an id that means other files. That keeps a short id honest, but nothing kept a new id from starting with an existing name.
A writer could also have tried commit messages until a commit's own id did, which takes about 268 million hashes.

## Fix

From version 5 no new id starts with the name of a branch or tag. A commit's time is moved on until its id is free, as it already was for other clashes. An `imported/` tag is refused,
unless the name is that of a tag with the same files. This holds for every ref, since a pattern may come to protect it later.

Letting the older name win at the lookup was considered. A user who copied the new commit's short id would then get the tag's files.

## Cost

Every commit makes about five more seeks in the table of refs. A name that was disabled before version 5 stays so, and `refs/tags/NAME` still reaches it.

## Tests

`TestAnImportedIDCannotDisableARef` and `TestANewCommitCannotDisableARef` in `internal/catalog/repos/revisions`.
