# A repeated commit undid a colleague's

**Found by** a tester, which is a model. In its random test with 216 lost answers, 21 of 509 uploads landed two or three times.

**How it showed.** A commit's answer was lost. Another process of the account pushed the same files, a colleague pushed a fix, and the client's repeat undid that. Everyone exited 0.

**Cause.** The search of the receipts stopped at the newest that included the request. That was the other process's, so the request counted as new.
[Earlier work](../repeated-commits.md) had asked what proves a repeat, and let everything else land. Each of these bugs is a case that it could not prove:
[an empty commit](repeat-of-empty-commit-undoes-a-colleagues.md), [lost cookies and threads](repeat-without-its-cookies-undoes-a-later-commit.md).

**Fix.** From version 5 the burden is the other way round: a request may change nothing while *any* receipt includes it whose answer its process may have missed. Proof of a repeat
only chooses between the first answer and a 412. That answer sets a cookie, after which the same process can make the commit on purpose.
The search of the history by digest is gone, except for a request that names itself: see [two winners](two-processes-win-one-parent.md).
The old rules stay in `committing/oldrepeats.go`, for replaying older logs.

Two things came with it:

- A request that equalled the head's was answered before its files were checked. Since [unchanged files are sent](commit-lacks-its-unchanged-files.md), that would have skipped their top-up again.
- An upload whose first batches change nothing would have begun with "(part 3)", and retention would have joined it to the upload before. Its first real commit loses the number.

| Tried or weighed | Why not |
|---|---|
| Let the 412 count as hearing the first answer | The client sends a refused commit of over 20 files again in pieces, which would land |
| Redirect every commit once, to give it a cookie of its own | Sends every body twice, and a refused connection drops that cookie too |
| Tell a rerun from another thread by the preupload's size and sample | Two versions of a safetensors file have the same of both |
| Refuse only once, and remember that in the catalog | The 412 can be lost as well |

**Cost.** A process that missed a commit's answer, and pushes the same files with the same message after they have changed, gets one 412. The catalog reads the user's receipts back to the process's
oldest cookie, about 40 for a lone trainer and at most 1,000, where it used to read one. Empty commits and those of 0.36 get receipts too.

**Left.** After the cookies are dropped, a repeat is the very request of a fresh process in two cases: a commit that only deletes, under a message of the user's own, and one whose path has been asked about again.
Refusing those would refuse every second `delete_file` of a lock, and every rollback.

**Tests.** `TestARepeatUndoesNothingAfterAnEqualCommitOfAnotherProcess`, `TestAnUploadsFirstCommitIsNoLaterPart`, `TestResendingTheHeadChecksItsFiles`, and the seeded `TestEveryUploadLandsOnceWhateverIsLost`,
with equal contents, several processes of one account, lost answers, held requests and refused connections.

[The cost in time](../what-the-fixes-cost.md) was measured together with that of the other fixes.
