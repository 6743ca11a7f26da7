# After another client had healed a file, the first client could not heal the files that shared its chunks

**Found by** a model, as an independent tester, in [an earlier fix](an-upload-did-not-heal-a-lost-file.md).

**How it showed.** The JavaScript client sent two versions of a file, and their shared bundle was lost. `hf upload` healed the first version, in other chunks.
The JavaScript client then uploaded that version too, which used to heal both. The second stayed lost.

**Cause.** The LFS batch said that the hub had the file, so the client sent nothing. Had it sent the file in another bundle, the catalog would have dropped that recipe.

**Fix.** While a bundle of its former recipe is lost and still used, the batch asks for a file that was healed in other chunks. That counts against no quota.
The file keeps its recipe, so no download ends. An upload in the old chunks is kept as a spare recipe, in which the salvage finds them.

Finding the old chunks in the new bytes was the other choice. Their bounds were lost with the bundle's table, and only those of whole terms are known.

**Cost.** A batch that names stored files makes one more query for each 256 of them. Until the other files are healed or purged, each push of such a file by way of a batch sends it again.
Each healing in other chunks leaves a second row of two hashes for ever.

**Left.** Only the last earlier cut of a file is remembered.

**Tests.** `TestTheFirstClientHealsTheSharersOfAFileThatAnotherClientHasHealed` and `TestAFileThatWasHealedInOtherChunksIsWantedJustWhileTheOldOnesAreMissed`.
