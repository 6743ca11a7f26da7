# The cache deleted a page that it had just saved again

**Found by** CI, where `TestRestartKeepsGoodFilesAndServesNoBadOnes` failed once. Alone on a busy machine it failed 8 times in under 800 runs.

**Cause.** So that a hung disk holds up no reader, an earlier fix sent the readers of a bad page elsewhere before it deleted the file. They could fetch and save the page
before that deletion ran. No byte was wrong, but the page was fetched once more.

**Fix.** The file is deleted first, and the readers go on after 3 s if that hangs.

**Cost.** A reader of a bad page waits for one deletion.

**Test.** That test, unchanged.
