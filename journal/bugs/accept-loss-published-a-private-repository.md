# `--accept-loss` made a repository public again

**Found by** a tester, which is a model.

**How it showed.** A repository was made private while two control nodes were down, and the other three then lost their folders. After `--accept-loss` an outsider could download from it.

**Cause.** A restore [makes everything private](restore-publishes-a-private-repository.md), since it cannot know what the lost commands hid. An accepted loss cannot know either, and did nothing.

**Fix.** Both take their commands from `repos.Withholding`. After a loss the leader proposes them before it answers any query. They come before the gap, so a leader that
finds the gap knows that they are done, and does not undo a `republish`. Each covers a fixed range of 256 rows, because the leader must propose them all at once.

**What is left.** Purged files and ended access come back, as after a restore: no record of those changes survives. A catalog below version 5 has no such commands, and withholds nothing.

## Cost

After an accepted loss, outsiders can read nothing until `granary republish` has run, even if no commit was in fact lost. The first leader reads every repository's row before it leads.

## Tests

`TestAnAcceptedLossMakesEverythingPrivateOnce`.
