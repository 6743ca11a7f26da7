# Uploading a lost file's bytes did not always heal it

**Found by** a model, as an independent tester.

1. A lost file that the JavaScript client had sent got a 503 when `hf upload` sent it again. The clients cut other chunks, and a healing needed the same Xet hash.
2. A later version that reused a lost file's chunks stayed lost after that file was uploaded again. The healing forgot the old recipe unless patches leaned on it,
   and only that recipe says which new chunks were the lost bundle's.

**Fix.** From version 7 a healing goes by SHA-256, which the hub has computed, in every repository. Trees go on listing the old Xet hash, so the catalog
remembers which file that stood for. A healed file's former recipe stays while one of its bundles cannot be read, and the salvage reads it as it does a base's.

**Left.** An upload in other chunks heals that file alone: the files that share its old chunks must be uploaded too.
A model, as an independent tester, showed that this fix made one case worse: after such a healing, the first client's upload no longer heals those files either, since the hub
has the file and takes no second recipe. [A later fix](healing-by-another-client-stranded-the-sharers.md) has the hub ask for it.

**Cost.** Each healing in other chunks leaves a row of two hashes in the catalog for ever.

**Tests.** `TestTheSameBytesInOtherChunksHealALostFileEverywhere` and `TestAHealedFilesRecipeStaysJustWhileItsBundleIsLost`.
