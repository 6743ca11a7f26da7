# Imports and mirrors left lost files lost

**Found by** a model, as an independent tester.

**How it showed.** After a file's shards were lost, a second `granary import` exited 0 and changed nothing. A mirror's readers failed for good, although the upstream had the file, and nobody may upload to a mirror.

**Cause.** The importer compared listings, and a lost file is still listed.

**Fix.** It asks the hub which files of each copy are lost, uploads those again, and fails if one is still lost. A gateway does the same in the background for a revision that is read, by name or by commit id, once in `--mirror-refresh`.
Files that are only out of reach do not count, or an outage of hosts would fill staging with public models.

**Test.** `TestImportsAndMirrorsHealTheirLostFiles` in `test/e2e`.

**Cost.** One more listing for each commit, and a request for each 64 different files. A reader with no token heals nothing, as it fetches nothing.
