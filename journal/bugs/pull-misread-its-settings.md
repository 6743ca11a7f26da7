# A pull misread a token, a URL and a signal

**Found by** a tester, which is a model. A token file with a line break inside failed after 30 s, `HF_HOME=s3://bucket` made a local folder, and SIGTERM during a follower's first pull exited 1.

**Cause.** Only the ends of the token were trimmed, any text was a path, and the first pull ran outside the follower's loop.

**Fix.** Line breaks are dropped as the stock client drops them, a URL is refused, and a follower that is stopped exits 0.

**Test.** `TestATokenMayBeBrokenAcrossLines`, `TestAURLIsNotTakenForAFolder`, `TestAFollowerThatIsStoppedInItsFirstPullSucceeds`.

**Cost.** A script that gave a URL as `HF_HOME` now fails.
