# A bucket's late or repeated batch destroyed a newer file

A model found this, as an independent tester. A proxy delivered step 1's batch after its client had saved step 2, and the path went back.
A deletion whose answer was lost was repeated, and took a colleague's new file. Nothing undoes a batch.

## Cause

`buckets.Batch` kept no receipt. It had only the fence, which needs a gateway that has seen the client leave.

## Fix

Batches now keep commits' receipts, and are judged by the same search (`committing/batches.go`). Two things differ, since a batch has no preupload.

| Problem | Options | Chosen |
|---|---|---|
| Nothing gives the process a cookie before its batch. A deletion may be its first request, and the write token is fetched by the Xet library, which keeps none | Refuse every equal batch for a day. That refuses `rm`, `cp`, `rm`, which is plain use | The stock client's first try always gets a 307, which sets the cookie |
| A refused connection drops the cookies, and a killed gateway causes just that. The Rust client has none | A second 307 after the change, as proof that it was heard. That answer can be lost as easily as the first | A receipt is `Unanswered` until its gateway reports that the answer has left |

A repeat gets 200 if the paths are still as it left them, and otherwise one 412. It does not get its first answer, as a commit can: the hub cannot tell it from a new call after a failed one, and 200 would then be false.

The first version sent that report without the user's token. The leader refused it, and a new process got a 412 for going back to an earlier file. `TestEqualBatchesThatAreMeantAllLand` showed that.

## Cost, and what is left

The stock client sends each batch's body twice, and each batch is two entries in the log.
A repeat still passes for new if a proxy loses the answer and the client has no cookies. A client that is neither Python nor Rust is not judged, as with commits.

## Tests

`TestABatchThatComesTwiceOrLateUndoesNothing` and `TestARepeatWithoutCookiesIsRefusedUntilAnAnswerHasLeft`.
The tester's script of the repeat drops the first answer, which for an unapplied batch is a 307 or a 429. On the real cluster it therefore judges nothing, and ends with "Bob did not save".
Changed to drop the answer of whichever try has deleted the file, it fails on f27acecb and passes now. `TestABatchThatComesTwiceOrLateSparesAnotherUsersFile` does the same with two users, and fails if it does not reach that point.

## What that fix broke

Another model, as an independent tester, found three things before it was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `set_client_factory(httpx.Client)`, every write to a bucket was dropped, and reported as done | That client follows no redirects, and the library takes a 307 for success | A request without the header of the library's hook gets no redirect, and lands unjudged | `TestABatchLandsThoughItsClientFollowsNoRedirect` |
| After 100 batches, half of the same process's `upload_folder` could be released | Their cookies pushed out the upload's | They have their own room and path | `TestBatchesPushOutNoStepOfAnUpload` |
| An answer that was cut after its head was followed by a repeat, which landed | The cookie said that it had been heard | That answer is a 204, with no body | The statuses in `pinning/copies_test.go` |

The first fix leaves a hole: a client that has the hook, which is private, and follows no redirects. We found no sound test for that. Both kinds of client read a 307 alike, and the other way to
show that a client still waits is a 503, which would cost every `hf cp` a second and two warnings.
