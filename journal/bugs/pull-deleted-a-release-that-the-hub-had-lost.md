# A pull deleted the last copy of another tag's files, or of one that the hub had partly lost

**Found by** a tester, which is a model, as the limit of [an earlier fix](pull-deleted-another-branchs-file.md).

**How it showed.** A folder had a tag of a side branch, which was then purged. A pull of a release deleted its weights and its adapter's folder, and exited 0.
It also deleted another branch's file whose second bundle had lost 21 shards.

**Cause.** All tags and commit ids counted as one branch, so any of them was an older version of any other. And the proof that the hub had a file was its first byte.

**Fix.** A tag or commit id is on no line, and the special case for files with no successor is gone. Its files are deleted only if they are from an ancestor, or the hub can give them whole.
The new route `/lost` says whether the catalog counts any of a file's bundles as unreadable. The pull asks just before the switch, where it used to ask before the fetch.

| Weighed | Verdict |
|---|---|
| No line for any tag or id | A server that is given each new head by its id would keep a whole model at every squash. One that names the head of `main` counts as `main` |
| Read the whole file, or a byte of each bundle | A fleet's rollback would download the bad release again, and a cache would answer for bundles that the hosts have lost |
| Ask about older versions on the same branch too | Retention purges those on purpose, so each server would keep every checkpoint |

**Cost.** Two requests for each file that a rollback replaces. A release that is not the head of `main`, and that the hub no longer has, is set aside until the user deletes it.
So is every such file while the gateways are too old for the route. Damage that the hub has not yet noticed is not seen.

**Tests.** `TestAnotherTagsFilesAreDeletedOnlyWhileTheHubServesThem`, `TestAFileThatTheHubLosesDuringTheFetchIsSetAside`, `TestAFileThatIsListedButCannotBeReadIsNotServed`,
`TestAPullLearnsThatALaterBundleIsLost`, `TestReleasesDoNotPileUpInAFolder`.
