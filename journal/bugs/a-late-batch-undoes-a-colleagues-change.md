# A batch's later try can undo a colleague's change

**Open.** Found by an independent tester, which is a model. The sixth release has the bug too.
A proxy holds the try that follows a 429 or a 307, the process is killed, and another user writes the path. The try then lands, and that user's file is lost.

**Cause.** Only a first try is compared with everybody's changes (`buckets/firsttries.go`). Later ones are compared with their own user's receipts.

**No fix was built.** These options were only read against the code, and there was no time to test one with busy writers.

| Option | Why not |
|---|---|
| Compare every try with everybody's changes, and redirect it | Users who keep writing one path could use up each other's 18 redirects, and get a 412. A client that [follows none](a-redirect-dropped-a-batch.md) would lose its batch whenever anybody wrote the path during its wait |
| Answer with more 429s | The client repeats only five times, and a busy writer overtakes every try that has waited a second |
| Do either for a few tries, and then judge as now | The likeliest. It refuses nobody, but must count tries in the cookie and tell whose change came between. It leaves the hole open on a busy path |

`test/known/buckets/late_batch_undoes_a_colleagues_change.py` is expected to fail.
