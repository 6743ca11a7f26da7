# `release --wait` failed a sound release

Models found these as independent testers, with real followers and in a browser. A script that rolls back on failure would have withdrawn a good release.

| How it showed | Cause | Fix |
|---|---|---|
| A follower that was still preparing the released commit had "not begun" | Its preparation no longer counted | Any running work makes it "at work" |
| One that waited for another pull into its cache had "not begun" | It reported only once it had the lock | A tag's follower reports first |
| A preparation that made way for a rollback had "failed" | Being put aside was reported as a failure | That report has no serial, so it counts for no release, at older gateways too |
| A follower that was stopped in mid-pull had "failed" for a moment | The failure was sent before the stop | Every report after the signal says that it was stopped |
| After a rename, finished followers were silent, or listed under both names | Rows were kept by the repository's name | Followers are kept by its id, and listed under its present name |
| After `--prepare`, a dead follower had "not begun" the live commit | Only the newest serial counted | Any since the tag last moved counts |
| Any reader of a public model could fail the owner's release | Every report counted | Users with no role in the repository are listed apart |

Outsiders still decide if a tag has no other followers, since an owner's whole fleet may read a public model without a token. The cost is that in a fleet where only some servers have a member's token, the rest are shown and not waited for.

After a release and its rollback, a dead follower still has "not begun". That is deliberate: it may have switched, and died before it could say so.

`TestAWaitSucceedsIfEveryServerIsSound` and its neighbours in `rollout/wait_test.go` show these, with `TestAPreparationThatIsPutAsideCountsForNoRelease`.
[The other half](wait-succeeded-while-a-server-lacked-the-release.md) has the design.
