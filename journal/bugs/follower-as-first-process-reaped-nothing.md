# A follower that was a container's first process hung a restart

**Found by** a model, as an independent tester.

**How it showed.** `--exec` killed the old server and waited until it was gone. It waited until `--exec-timeout`, with no server running.

**Cause.** The old server had become the follower's child, and the follower never collected it, so `kill -0` went on finding it.

**Fix.** A pull with `--exec` collects every child that ends (`keeper.ReapOrphans`). A reload's outcome comes by a pipe, so it does not matter who collects its keeper.

In such a container `/proc` may be the outer one, with other process ids. The keeper translates them before it signals.

**Cost.** None.

**Test.** `TestAFollowerThatIsTheFirstProcessReapsAndStopsWhatItsReloadsLeave` in `test/e2e`.
