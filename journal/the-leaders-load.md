# The leader's load, and where it binds

## Problem

A step of 140 GB kept the leader 53% busy on four cores. It had 3,500 `ListChanges`, 2,900 `GetGenerations` and 1,700 `GetLineage` for 2,100 bundles. Beside a flood of small commits, lookups fell to a ninth.

A build that logged the caller of every call found most sources, but not that of `GetGenerations`. The saved counters of the full-size run did: **followers ask for the 40 new files' recipes in each step,** and a recipe reads every bundle's table.
A table is cached where its receipt arrived, and read by the gateway that owns it, which looked each generation up by itself. The first guesses, expired records on stagers and the sweep of kept copies, were wrong.

That run's profile has 7.5 CPU s in 6 s. Queries ran for 22%, of which `GetLineage` was half, and commands for 10%. Most of the rest is HTTP, TLS, the scheduler and Raft's messages. So a call costs more than its answer.

## Choices

| Cost | Change | Price |
|---|---|---|
| A confirmation for each bundle and each early piece | After a burst of 16, and beyond 4 a second, a repository's requests at a gateway confirm on the beat | 25 ms on average, but not for a small step or a slow rank's last bundles |
| A lineage for each bundle | The bundles that a stager stored together form a cohort of up to 32. The first successor asks for all | The answer is up to 5 s old, as in a backlog. `RecordPack` judges the carriers again |
| A lookup for each table | Those that come during a call share the next | One more round trip at worst |
| The sweep of kept copies had all their shards listed every 2 s | It asks `FilterGone` | |
| Several small queries for each rank or file | With four under way, a node's further queries share a call, up to 32 | Up to 2 ms. One that proves large is sent again alone |
| Every request decoded the row of counters, 10% of a profile with 256 ranks | The last decoding is kept | |
| A preview confirmed twice more | It shares its request's confirmation, unless a withdrawal has been heard of | |
| Each commit compiled `.gitattributes` | The last 32 short texts are kept. The work that is charged is the same | |

We did not build a confirmation that runs beside the bundle's work. It would save the last bundle a trip, but a revoked token could then have bytes stored.

**A read no longer waits for the apply loop.** Raft's usual read waits until all that is committed has been applied, which was a queue of 128 small commits. But a read owes only what somebody has already seen. Results come from the leader after it has applied them,
and a new leader serves nothing until it has applied all earlier terms. So its applied state is enough, once a quorum has said that it still leads.

The trap is that a follower can be ahead of its leader. A deposed leader, or a follower that was taken for one, could show a state that the next read would lack. Even a refusal carries a command number, on which a `Fence` rests.
So every reply but a peek's now comes from `ViewAsLeader`, which checks the tenure after it has taken its snapshot.

## Measured

A hub, its clients and 30 or 40 hosts shared four cores of a busy machine, where the same work's CPU time varied by a third. "Before" is an earlier commit of the same day, so other changes are mixed in. The quiet machine was not free.

| | Before | After | Goal |
|---|---|---|---|
| Lookups a second beside small commits, from 128 connections each; two runs | 1,270 and 1,040 | 4,200 and 4,060 | |
| Their p99 over idle | 4.2 and 5.3 | 2.2 and 1.9 | 2 |
| Commits a second beside those lookups | 534 and 432 | **321 and 296** | |
| Commits a second alone | 658 and 510 | **612 and 463** | |
| `addRules`, as a share of applying a commit | 29% | 8% | |
| `GetLineage` in a step of 300 MB | 9 | 3.8 | |
| `GetGenerations` for a cold recipe of 168 bundles | At least 168, by the code | 79 | |
| Steps of 300 MB with `slow-leader`, s; four each | 2.85 to 3.03 | 2.69 to 3.15 | |
| The slowest of those over a calm step | 2.2 | **2.5** | 1.5 |
| The hub's CPU for each of 256 ranks, ms; over the ranks' own CPU | 31; 0.75 | **40;** 0.82 | 10 |
| A step of 2,048 files, s; six each | 5.4 to 7.2 | 6.0 to 7.2 | |

The lookups now get cores that the commits had. Commits alone are 7 to 9% fewer, although each is cheaper to apply. Quicker confirmations are shared by fewer requests, with 3.5 calls for a commit in place of 3.1, and the cores were full.

**Batches of queries showed no gain from end to end.** With them, 2,048 `GetFile` take a tenth of the leader's profile. But such a step's cost is in its commands, which every replica applies, and in the server's switch.

With 256 ranks the profiles are flat. A rank makes nine requests and eleven calls, and ranks that come one by one each get most of a pack, with its three copies and 30 shards. No rank loads the head's tables any more.
We found one cost that grows faster than the files: each answer to a part lists the parts that are missing, which is a few KB at 1,024.

A slow leader adds about 1.5 s to a small step, which the 20 trips below can explain.

The counts of a large step are **estimates,** since 16 bundles form no crowd: 1,300 to 1,800 `ListChanges`, up to 1,300 `GetGenerations`, 250 `GetLineage` and 650 others. That is 19 to 29 for each GB, against a goal of 25.

## Trips on a step's critical path

Counted from the code, with some doubt about the preview, from the last bundle to a follower's plan, with warm caches. A read also takes a round from the leader to its followers.

| Stage | Trips in turn | Before | Now |
|---|---|---|---|
| The last bundle | A confirmation, the lineage, `RecordPack` | 3 | 2 |
| Its manifest | A confirmation, `GetBundles`, `RecordFiles` | 3 | 3 |
| Its part | A confirmation, `SendPart` | 2 | 2 |
| The roll call | Its news, a confirmation, `ConfirmPart`, `GetJoinedParts`, `CommitParts` | 5 | 5 |
| The gateway hears | The news, a confirmation, `GetHead` | 3 | 3 |
| The preview | Confirmations, the repository, the commit, its tree, and `GetFile` for 32 files at a time | 7 | 5 |

Next would be a commit that needs no `GetJoinedParts`, and news that brings the head.

## Where one leader binds

This is arithmetic on runs from **before** these changes. The full-size push took 9.3 CPU s of the leader, or 66 ms a GB, with its probes of 600 hosts. Its commands took 0.91 s of the apply loop, or 6.5 ms a GB.
A beat of 21 runs and 35 GB took 110 and 7 ms a GB, since its packs held under two bundles. The changes above lower the first figure, and hardly the second.

| Load | Steps | Leader's cores | Apply loop |
|---|---|---|---|
| One step of 1 TB in 60 s | 17 GB/s | 1.1 | 11% |
| The lab, spread over five minutes | 13 GB/s | 0.8 | 8% |
| Its twenty steps of 140 GB in the same 15 s, beside the large one | 203 GB/s | 13 | **130%** |
| Ten times the lab, spread | 127 GB/s | 8.4 | **82%** |

So the apply loop binds first, at **about 150 GB/s of steps.** Sixteen cores would carry 240. Two thirds of the loop's time is `RecordPack`, and the rest is mostly placement, which can wait. So the third row is at the edge of its goal.

Cleanup must also delete as many bundles as come: 182 a second for the lab, and it has reached 1,300. If the loop is what bounds that, the lab takes 22% of it in all.
**The catalog must then be split at about three times the lab,** when the loop is two thirds busy, or as soon as more than about 2 TB of steps must land in the same 15 s. Ten times the lab needs four groups.
A split by repository is not simple, since bundles, nodes and tokens are shared.

## Left

- Commands are unchanged: four for each pack, two for each file and two for each rank. `RecordPack` could open the next pack's generation, and the roll call's answers could share a command.
- Recipes still read every table from a pack, though some gateway has it.
- None of this has run at full size.
