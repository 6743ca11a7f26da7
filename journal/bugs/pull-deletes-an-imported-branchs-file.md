# In an imported repository, a pull deleted the last copy of another branch's file

**Found by** a tester, which is a model, in [an earlier fix](pull-deleted-another-branchs-file.md).

**How it showed.** `hf download` brought an adapter from an imported branch, which was then deleted and purged. A pull of the unchanged `main` deleted the adapter, and exited 0.

**Cause.** An import puts all the source's revisions on one line, so the other branches are ancestors of `main`. An ancestor's file was taken for an older version.

**Fix.** An ancestor that an import made proves nothing, and its file is deleted only while the hub still serves it. Asking that for every ancestor would have left a
whole old model on each server that came from `hf download` and whose version retention had taken.

**Cost.** One request for each such file.

**Tests.** `TestAnAncestorThatAnImportMadeIsToldFromOthers`, and the two cases with an import in `TestWhatAPullMayRemoveOrReplace`.
