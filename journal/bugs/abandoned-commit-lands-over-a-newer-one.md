# A commit whose client had gone landed over that client's newer one

**Found by** reasoning in [earlier work](../hung-up-clients.md), and shown by a tester, which is a model, with all three Python clients.

**How it showed.** A proxy held a commit and hid that its client was killed. The job ran again and saved version 2. The proxy delivered, and main went back to version 1.

**Cause.** The gateway knew that a client had gone only from a closed connection.

**Fix.** The cookies say when a process was last seen. If a receipt of the same user has one of the request's paths, and its upload began no earlier than that, the hub does nothing and answers 307,
with the catalog's present step in the URL. Only a client that still waits follows.

The tester's suggestion was a 412. That fails the slower of any two overlapping uploads by one account, such as two ranks. We first thought of asking after every later commit, but with n writers of one path
that takes n rounds, and the client follows 20 redirects. Comparing with when the other upload *began* takes one or two.

At first the second request was judged too, by the step in its URL. A second tester showed that this starved a large commit, with no fault: another job of the account wrote a file of the same name
several times a second, even on another branch, and the client gave up after 21 to 31 tries. So the hub asks once. A second request that is then held can still land late.

**Cost.** Such a commit's body is sent twice. So is that of a process with no cookies, such as a lone `delete_file`, if its user wrote the path in the last day. 0.36 gets cookies.

**Left.** The [Rust client](rust-repeat-undoes-a-colleagues-commit.md) is judged too. Others keep no cookies and may not follow a redirect, so their commits are neither judged nor counted as newer.

**Tests.** `TestACommitWhoseClientHasGoneDoesNotLandOverItsSuccessor`, `TestOverlappingUploadsOfOneUserAllLand`, and `TestAHeldCommitLandsOnlyIfItsClientStillWaits` with the real clients.

## The second request: a first attempt

The attempt above, to judge the second request too, was built again to check that it still fails. The script then passed.
But with 2.9, an `upload_file` whose every try was overtaken sent 21 commits, raised `TooManyRedirects` and never landed. On the unchanged hub it landed with its second.
A test that wanted it to land failed too. The change was not kept.

A job that is killed while its second request is held, and one that goes on waiting, were also recorded through a proxy. The nine requests of each history were equal but for names, ids and the values of cookies.
So only another round trip tells them apart, and with any limit on those the last request can be held in turn.

## The second request: fixed by a refusal

That argument shows only that the last try must not *land*. From version 6 every try is judged, and one that has been overtaken 19 times gets a 412, which a rerun clears once the other writer pauses.
Two changes keep that rare:

- A receipt names its branch, and later tries pass over other branches' receipts. That was the starved commit's case.
- A commit that was asked for counts as begun when it was *first* asked for. Otherwise those that are asked together would overtake each other in every round.

One user called `upload_file` on one path of one branch, with no pause, using 2.10 on a loaded machine. One run each:

| Writers | Commits | Refused with a limit of 9 tries | With 19 |
|---|---|---|---|
| 64 processes, once each | 64 | 0 | 0 |
| 8 processes, or 8 threads | 320 each | 0 | 0 |
| 32 processes | 640 | 2 | 0 |
| 64 threads | 640 | 28 | 2 |

**Cost.** A commit is refused for as long as its user rewrites one of its paths on its branch faster than it can be sent. It used to land, and be partly overwritten at once. A receipt grows by a hash.

**Tests.** `TestNoTryOfACommitLandsOverANewerUpload`, `TestASlowCommitLandsBesideAWriterOnAnotherBranch`, `TestASlowCommitIsAskedForOnceBelowVersion6`.
