# A pull deleted files that a job had written and uploaded

**Found by** a tester, which is a model. One pull into the job's folder found its checkpoint equal to the hub's. The hub dropped and purged it, and the next pull deleted the original.

**Cause.** A file with the revision's bytes was listed and noted as if it had been downloaded.

**Fix.** Such a file is listed as found, and gets no note. It is [set aside](pull-deleted-another-branchs-file.md) when it must leave. Leaving it in place was rejected: a folder that was copied from a bad release would keep that release's files after a rollback.

**Limit.** `hf download` writes the same note for a file that it finds as for one that it fetches, and so did earlier releases of the pull. Such a file [goes only while the hub has it](pull-took-a-note-for-a-download.md).

**Test.** The cases "a job's originals" of `TestWhatAPullMayRemoveOrReplace`.

**Cost.** What is set aside takes room until the user deletes it.
