# What saved a lost plain file did not save a patched one

**Found by** a model, as an independent tester. Each case loses 21 hosts of a bundle, which is past the promise, but the manual said how to recover from it.

**How it showed.**

1. A lost base was uploaded again, and arrived in other bundles. Its files were healed, and the steps that were patched against it stayed lost.
2. A lost intermediate came back by `granary push`, as a patch. The steps that leaned on it stayed lost, whatever was uploaded afterwards.
   By reading, they were also lost again if an intermediate that had come back plain was recoded before the next cleanup pass.
3. A patched file that a gateway had cached whole was gone once that cache was emptied.
4. So was a plain file that was cached as single frames of an older file's bundle. This was a known issue.

**Cause.** Each way back went by one stored form. A rescue needed all the very bytes of a plain generation. Healing gave a file a new recipe and forgot the old one,
while patches name bundles. A mended intermediate counted only if it was plain, and only at the daily pass.

**Fix.** The leader salvages by chunks (`repair/salvage.go`). It looks for each chunk of a lost bundle in the bundle's other generations, in the caches, and in the other recipes of the files
that had it, and it rebuilds a patch from what it finds of the bases in the same way. A bundle that is complete is uploaded again, which checks it against its hash. If only a part
is left, the files that need no more move to a new bundle, once their chunks have given the file's hash. The catalog keeps a replaced or deleted recipe while patches lean on its bundles.

**Wrong turns.** The tester proposed to store the part that is left as a compaction would. That would take the bundle's other files from hosts that may yet return, so the old bundle stays as it is.
My first version passed two scripts only because a read had happened to fetch the roster, which a control node otherwise never does.

**Left.**

- A patch is rebuilt in blocks of about 1 MiB. A block that spans two files needs the bases of both.
- If no recipe tells the size of a base's earlier chunks, the offset of the first needed one is worked out from where both versions are cut. That can fail, and does not cross a second such gap.
- A recipe of over 4,096 terms is of no use if its list is lost too. Recipes that were replaced before version 7 are gone.
- A file that is cut into other chunks than before [heals only itself](an-upload-did-not-heal-a-lost-file.md).

## Cost

A salvaged patch is stored in full, and goes through the leader and staging outside `--repair-bandwidth`, one bundle at a time. While a wanted bundle is lost, each try reads every recipe.
Tries rest twenty times as long as they took, or at most five minutes. Deleting a file's record reads up to 256 more rows. Version 7 has one more table and two more commands.

## Tests

`test/e2e/salvage_test.go`, `TestAFileGetsItsOffsetInABaseWhoseEarlierChunksAreUnknown`, `TestADeletedRecipeStaysJustWhilePatchesLeanOnItsBundles`,
`TestHealingTakesOnlyALostFileAndOnlyToReadableBundles` and `TestTheLeaderGetsFramesThatAreCachedOneByOne`.
