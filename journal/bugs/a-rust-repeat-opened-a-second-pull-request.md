# A repeat of the Rust client opened a second pull request

**Found by** an independent tester, which is a model, by dropping the answer to an upload with `create_pr`.

**Cause.** A commit that opens a pull request can undo nothing, so it was never checked for being a repeat.

**Fix.** It gets the first answer if an equal request has opened a pull request since its token's last preupload of those paths. One that only deletes has no preupload, and gets it while that pull request is open, for a day.

**Test.** `TestARepeatOfTheRustClientOpensNoSecondPullRequest`.

**Cost.** Two processes with one token that propose the very same commit at once share one pull request.
