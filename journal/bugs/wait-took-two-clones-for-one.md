# `release --wait` took two clones for one

**Found by** a model, as an independent tester of [the new `release --wait`](wait-succeeded-while-a-server-lacked-the-release.md).

**How it showed.** Two servers had the same name, path and machine id. One froze just before the other started, and `--wait` exited 0 without it.

**Cause.** A new process replaced any silent one of its seat. Silence is no evidence of a restart.

**Fix.** Reports name the kernel's boot, and the folder's device and inode. A process replaces another only if those agree, or the other was stopped. If not, the earlier one is kept but not counted,
and the status is partial while it lacks the release, until it reports or is gone. So `--wait` waits and then succeeds, and a machine that has crashed does not fail a sound release once it is back.

| Considered | Why not |
|---|---|
| The boot in the seat | A rebooted machine would count twice, and fail releases at once |
| A token in the folder | An image or a shared disk gives clones the same one |
| Hardware addresses | Containers change theirs, and virtual machines behind NAT share one |

**Cost.** After a follower dies without a stop and comes back in another boot or on a new disk, `--wait` waits until ten minutes after its last report. It fails if `--timeout` is shorter.
A pull makes a few more calls of `stat`, and a report has two more numbers.

**Left.** Machines that are resumed from one memory snapshot agree in everything. So do containers of one host and name, while the earlier one has not made its folder yet.

**Tests.** `TestAProcessThatMayBeASilentCloneMakesAStatusPartial` and `TestReportsTellApartTwoFoldersOfOnePath`.
