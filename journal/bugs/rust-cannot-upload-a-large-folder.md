# The Rust client could not upload a folder of over 1,000 files

**Found by** a tester, which is a model.

**How it showed.** A 400 for 1,001 files, although a commit may have 25,000.

**Cause.** The crate asks about all its files in one preupload, where the other clients ask in batches.

**Fix, in part.** A preupload takes 5,000 files, which with their samples about fill its 4 MiB. 25,000 would need a body of 19 MB, for which a gateway reserves over 300 MB.
The crate also puts all its large files into one LFS batch, which takes 1,000. `docs/limits.md` has both limits.

**Cost.** None measured.

**Test.** `TestOnePreuploadTakesAFolderOfThousandsOfFiles`.
