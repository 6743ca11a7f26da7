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

**Tests.** `TestACommitWhoseClientHasGoneDoesNotLandOverItsSuccessor`, `TestOverlappingUploadsOfOneUserAllLand`, `TestASlowCommitLandsBesideAWriterThatOvertakesEachTry`, and `TestAHeldCommitLandsOnlyIfItsClientStillWaits` with the real clients.

## The second request: tried and not fixed

`test/known/clients/confirmed_commit_comes_late.py` shows it. The attempt above, to judge the second request too, was built again to check that it still fails. The script then passed.
But with 2.9, an `upload_file` whose every try was overtaken sent 21 commits, raised `TooManyRedirects` and never landed. On the unchanged hub it landed with its second.
`TestASlowCommitLandsBesideAWriterThatOvertakesEachTry` failed too. The change was not kept.

A job that is killed while its second request is held, and one that goes on waiting, were also recorded through a proxy. The nine requests of each history were equal but for names, ids and the values of cookies.
So only another round trip tells them apart, and with any limit on those the last request can be held in turn.
