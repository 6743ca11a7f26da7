# A git checkout of an earlier commit gave wrong bytes

**Found by** a tester, which is a model. The manual had it as a limit.

**How it showed.** A commit had a nested `.gitattributes` with `-filter` or `eol=crlf`, which a later one deleted. The clone and the checkout of the first exited 0, with a pointer or with CRLF.

**Cause.** A fetch judged only the commits that it asked for, so that one bad commit would not stop every clone for good.

**Fix.** Every commit that is sent is judged. For an ancestor only the bytes count, and not whether git would show a file as modified, which is the usual flaw.
The refusal gives the `--shallow-exclude` that works. An import commits its rules before its files, so that its first commits are sound.

| Other option | Why not |
|---|---|
| Refuse the upload, as the tester suggested | A push would fail for git's sake, and imports and old history would stay wrong |
| Send the history only as far as the bad commit | Git accepts that only from a request with a depth, or if the list of refs says so, which would have to judge all history first |
| Check each ancestor's every file | The check starts afresh when the root's rules change, so it is quadratic for a run with many odd names. An ancestor with only the root's filters is taken on the catalog's word |

**Cost.** A full clone is now refused for good if any commit in it would be wrong. That includes every repository that had a large file in the first release, which wrote no rules.
`--depth 1`, a squash and the `Granary-Unchecked` header still work. A clone lists each folder twice, and takes about 800 bytes more memory for each.

**Tests.** `TestAnOldCommitThatWouldBeWrongStopsOnlyClonesThatHaveIt`, and the random histories of `TestACloneIsRefusedExactlyIfItWouldBeWrongOrDirty`, which compare the verdict
on a history with what git checks out at each commit. 60 seeds passed. Three tests expected a full clone over a bad commit to work, and now expect the refusal.
