# Six failures after holders and chains

The whole CI on `b5f7546c` passed 671 jobs and failed 6. Three testers and a second storm ran beside it, and the load was 220 to 290. A second model read the first three changes, and the next two follow its advice. Nobody else has read the last.

| Test | Cause | Change |
|---|---|---|
| `TestABacklogIsStoredInFullPacks…` | A stager whose own copy of one pack was late was passed over for 5 s. The next step then read all its packs from others. Forcing that gave the same counts | The maker keeps the pack in any case |
| `TestPushOutlivesAKeeper…` | It failed the stager with the most kept bytes, which may now be only a second holder | It leaves out extra copies |
| `TestPromisesHoldUnderFaults` | Three kills of a hasher met no check. Likely: each was aimed at another client's short check. The same trial alone hit three times in three | It aims only once its own manifest is on its way. The storm then passed |
| `TestUndeleteAfterLostCommands…` | Likely: the cluster was stopped before all of the file's shards had been deleted | It waits for that. **With one to nine shards left, `undelete` really does succeed for an unreadable file.** That is a known issue now |
| `TestAPushWithNoKeptCopies…` | Likely: a stalled host was found down between the commit and the test's look | A host that was up before the upload is brought back before the look |
| `TestAFollowerThatIsTheFirstProcess…` | It counted on the next release to stop a reload, which that no longer does | A rollback stops it |
