# Judging the changed tests

A test that is wrong may only be replaced by one as strict. A model that wrote none of the changes read every changed test between
`258acbeb` and `6f8c345`. It ran no cluster, so each judgement is from reading unless it gives a number. *New rule* means that the product was asked to change.

| Test | Change | Judgement |
|---|---|---|
| Faults: restore | Runs `gc` before it waits for "nothing is degraded" | **Looser.** The run showed a false "degraded", and the test was changed. A restored hub that needs an operator's pass now passes |
| Faults: restore | A grace of a second, and compaction round the backup | Stricter |
| Faults: trials | "Keep losing shards" takes the fourth storm's turn | **Looser.** The quorum is lost once where it was lost twice |
| Faults: "drop writes" | Half of the hosts lose shards later, and `fsck --deep` follows | **Looser.** At most 10 hosts drop writes, where 20 did, and the hub need not find the losses itself |
| Faults: excuses | Dropped writes excuse nothing, and a later loss only its own file | Stricter |
| Faults: empty disks; e2e `tight` | Leave out the test pieces of running trials | New rule |
| Faults: local folders | Cleared between repositories | New rule |
| Faults: housekept server | New. After `rm`, files may be missing if a ref named the commit | **Too wide.** It also excuses an `rm` that failed, or that named another commit |
| Planted bugs | `Seeks`, and no `orGone` | Stricter: only the named promise counts |
| Planted bugs | The upload bug spares compaction, which gets its own | Stricter |
| Generated trainers | New, with 200 seeds | **Too narrow.** Seeds 1083 and 2834 of 3,000 lose a whole checkpoint. The job that is left out fails 1 more. With shuffled uploads 294 fail, 16 of them with no crash |
| Retention table, dry runs | Keep more | New rule |
| Random clones | New. A good clone may be refused after a byte order mark | Excuses no bad clone. The excuse outlasts the mark, and a pulled clone is not compared |
| Clones, e2e | Compare contents; a bad old tag needs `--single-branch` | Stricter; new rule |
| `moving.py`, cookies | A process that read a part must be refused once before it reopens | New rule. Listings under many cookies no longer have their headers counted after a change |
| Rescue | Ends the hosts' trials first | New rule. Passing the first check should be enough |
| Held shards, undo, backups, sickness, releases, proxy, pulls | Expect the new answers | New rule, or stricter |
| Old control disks | Replaced | Stricter |
| Upgrade | Both releases; a push during a cut may no longer fail | Stricter |

## Commands at versions 1 and 2

One change was found. `IsCondemned` reads the node's row at every version, and reads are charged. At version 2, one late outcome in `RecordPieces` costs 127 units on
`258acbeb` and 164 on `6f8c345`. With 16 outcomes and the smallest allowance, one applies the entry and the other refuses it. Every caller sends one outcome, so no cluster would have forked.

## What was done about it

The restore run has no `gc`, because a restore now makes a pass due. "Drop writes" is as it was, and losing shards is a mishap of its own. That makes five storms, which lose the quorum twice.
The housekept server excuses only an `rm` that succeeded and named the repository or the commit. `IsCondemned` reads the row only from version 3.
[The retention rule](retention-and-quotas.md) was mended for the generator's failures. The smaller remarks on the clones, cookies and rescue tests are left as they are.

## From `6f8c345` to the reshaping

Another model compared all 1,105 test functions before and after. The reshaping lost only the cases of version 1 and of running nodes of the first release, and each planted bug is still the same bug.

| Test | Change | Verdict |
|---|---|---|
| Retention, "an upload that deletes first" | Its first upload became two commits, so that the old result held | **Looser, by the new rule.** The old history is a case again, and the rule now takes nothing from it |
| Generated trainers | "Split by a script" may keep 3 where it kept 2, and "a crash now and then" 8 where it kept 4 | **Looser, by the new rule.** It costs space, and loses nothing |
| The catalog's check for leaked rows | Leaves out the tables of commit ids and of names' predecessors | **Looser.** Their rows are meant to stay, and nothing bounds them |
| `TestBackupOutlivesItsHosts` | Failed once. It now also waits until the backup has 30 shards | Stricter. Unmended, the hosts are 123 KB short, and one spare shard of 210 KB satisfied the old wait |

## From `47086b57` to `0223b7dd`

A model that wrote none of the fixes compared the tests that were changed or deleted with the fixes of leaks, losses and wrong answers, and with the work on epochs.

| Test | Change | Verdict |
|---|---|---|
| `TestRefusals`, lost access, `researcher.py`, a refused download's page | No token gets the answer for a bad one | New rule, but **looser:** they were the checks that a private or missing repository is `RepoNotFound` to a stranger, which still holds with `--anonymous-read`. Restored there, also with the real clients |
| A former name during an upgrade | Deleted with version 2 | **Looser.** The same moment now occurs at version 3. Restored at the floor |
| A backup beside one of lost commands, before version 3 | Deleted | Right. A leader does no background work below the floor |
| Sick hosts | Set a trial, where they struck a host | Right, since only trials are left. But nothing tested `Strike` any more, and now something does |
| Rotating a key beside old hosts | No longer refused with `--skip-silent` | New rule: such a host is silent. Any error that named the host passed, so the reason is checked again |
| Stuck clusters, rolling upgrades, signing in | Start from later releases | As strict, and control nodes now stop in order. A gateway's log no longer names a leader of the first release, nor does the status |
| Ranged reads | A first version may be resumed with no cookie; any caller's part of a replaced file is refused | New rule. A resume can now mix if the file was absent for over 100 commits, which the manual says |
| Dense cards | Their commits are refused | As strict: an import still commits them, within the same memory |
| Import under quotas | Runs with a grace of a second | As strict. Only a pass ends the time for an undelete, and none comes between |
| What a pull may remove; adapters; after a squash | Any commit of the repository counts | New rule. The folder of the last release was only imitated, so an upgrade test now has that release fill one |
| A filtered pull and its ref | Fails only for weights | New rule, and stricter: it compares the snapshot's files |
| A commit's history, for pulls | Deleted with its function | Right. Rollbacks test what replaced it, with and without the new route |
| Rollouts | A follower that is behind stays on show | New rule. A fleet that is up to date still leaves the list |
| Retiring chunks; a commit after its bundle was collected | Ask for the sender's epoch | As strict. The first is unchanged at version 3, and has a twin at version 4 |
| Messages about removed files | Drop "permanently" while an undo is possible | New rule. Both wordings are tested |
| The wire form | Two queries may be gone | Right. `released.txt` equals what `47086b57` records |
| Churn tables | Have assertions | Stricter |

Trying each fix with the real clients found one loss, [a squash inside a rollback](tag-history.md#between-deleting-a-tag-and-making-it-again).

The test of a leftover host failed in three runs, because two of the host's shards had gone. A host is repaired from the moment that it is overdue, and was spared deletions only once it was recorded as lost.
Those shards had been rebuilt, so nothing was at risk. Deletions now spare any node that is down, and the test waits for the repair before it looks.
