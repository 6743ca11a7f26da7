# A healing in other chunks stopped at 17 repositories

**Found by** a model, as an independent tester.

**How it showed.** A lost file that the JavaScript client had sent was in 21 repositories. `hf upload` sent it again, twice, and four stayed lost.

**Cause.** An upload's command looks at only the first 17 repositories that have the file, to stay within its budget. The salvage heals the rest, but it looked only for the same chunks.

**Fix.** If the salvage cannot find a lost file's chunks, it takes the recipe of any repository that has committed the same SHA-256 in other chunks, durably. Each repository is one command.

Counting only the repositories that need healing was the other choice. It would have needed an upload for every 17.

**Left.** A copy that an upload has made and never committed heals only the first 17.

**Test.** `TestAnUploadInOtherChunksHealsMoreRepositoriesThanItsOwnCommandCan`.
