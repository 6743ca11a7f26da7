# The Rust client could not upload a folder of over 5,000 files

**Found by** a tester, which is a model.

**How it showed.** `upload_folder` of `hf-hub` 1.0 failed for 5,001 files, or 1,001 large ones, though a commit may have 25,000.

**Cause.** The crate names all of a commit's files in one preupload, and all its large ones in one LFS batch. The limits suited the Python client, which asks about 256 at a time.

**Fix.** Both take a whole commit, the batch only for an upload by Xet, which needs no URLs. Raising the limits was not enough: at the usual prices such a body is charged
about 300 MiB, and one user has 120 on the smallest gateway. Past the usual size it is charged for being decoded, and the two routes charge for what they make of each file.

**Cost.** The largest preupload holds most of one user's memory on such a gateway. With paths of some hundred bytes it needs a larger one, and the 413 says so.

**Tests.** `TestOnePreuploadTakesAFolderOfThousandsOfFiles`, `TestOneBatchByXetTakesAllOfACommitsFiles`. The real crate uploaded 25,000 small files, and 25,000 large ones, through gateways of 1 GiB.
