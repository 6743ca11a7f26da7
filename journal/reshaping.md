# Reshaping, and the floor for upgrades

The product had doubled in one round. `upkeep.leader` had 139 methods, `gateway/hub` was both routes and a library, `catalog/repos` had six jobs,
and 161 lines in 91 files compared version numbers. The aim was that a newcomer can name each package's job. Fewer lines was not an aim.

| Without tests | Before (`bc833ee`) | After |
|---|---|---|
| Packages | 77 | 130 |
| Largest package | `catalog/repos`, 7,900 lines | `control/consensus`, 3,850 |
| `control/upkeep` | 6,750 lines | 640, over 10 packages of chores, and `control/recovery` |
| Most methods on one of its types | 139 | 26 |
| `gateway/hub` | 5,350 lines | 2,400 |
| Version checks | 161, by number, in 91 files | 93, by 47 names in one file. 14 are outside the catalog |
| Lines of code; of comments | 65,100; 6,650 | 69,600; 8,400 |

The code grew by 7%. Imports, constructors and interfaces account for most of that, and one step on a line for about 550 lines.

## The floor

Version-1 branches were everywhere because each role had to work at version 1. Now the leader has one gate: below `rpc.Floor` it only raises the version.
Only `Apply` must still know version 1, since stopped replicas replay different tails of the log.

| Option | Outcome |
|---|---|
| A gate on each reply in `remote.Client` | More code, and test rigs could not write version-1 data |
| **A gate in the leader, and nodes that wait to join** | Two places. Chosen |
| Leave the gap for lost commands only at the rise | An `--accept-loss` is forgotten if the nodes restart again at version 1 |
| `granary remove` as the remedy for a dead stager at version 1 | It cannot be drained there, so its pieces would be given up. The rise to the floor waits 15 s for it instead |
| Do not wait for a silent control node | The leader would send it a log that the first release applies differently |
| A status page below the floor | Its zeros would read as "safe". `status` fails with the remedy instead |

One rule removed many more checks: a table of a later version reads as empty and drops writes, at no cost. That is what the older release does.
It used to panic, which caught a forgotten check and so required one at each use.

The other checks stay where the behaviour is, and ask by name. Moving them into one file would have meant copying whole commands.

## Borders

| Where | Tried or weighed | Chosen, and why |
|---|---|---|
| `catalog/repos` | Three layers, with quotas, undo and discussions on top | A commit writes the quota and its pull request's thread, and reads the trash, so that needs hooks. Each job is cut in two: its tables below, its commands above |
| Names' history | One table for three | They differ in lifetime, keys and when they are written. They stay three |
| `upkeep` | One `repair` with the queue, the planner and the index | Audits and compactions queue jobs too, so `dispatch`, `plan` and `shardindex` are apart |
| Inventories | All in `verify` | A node that will not list is declared lost, so their timing stays in `health` |
| Three stagers and a spare | One timing policy for copies and held shards | They differ on purpose. `hedge.Quorum` has the counting, and each caller its timers |
| Rendezvous hashing | One score | Each caller hashes other bytes, and peers and disks rely on that. They share the ranking |
| Safetensors | One decoded tensor | The hub would start to refuse files with bad offsets. They share the walk through the header |
| Clients | One, with a policy for retries | The mimic must return answers unchecked, and `hubcall` must not. They share one try, and no loop |

`backup.Writer.answering` looked like a repeat of `shardio`'s choice of hosts, and is not: without a spare, a placement waits a minute for a stalled host.

## How it was checked

- The old and new catalog ran side by side over 986,000 commands at versions 1, 2 and 3. Writes, results and refusals were equal, and at version 2 so was the work.
  Nine tests were left out, because two runs of the old code differ too.
- Two models that wrote none of it compared old and new, declaration by declaration. They found two regressions, both in the floor and both fixed.
  A plain restore of a version-1 backup missed a second history. And the gate read the highest version that the store had ever had.
- Four more read 8,000 comments with the functions' bodies hidden, wrote down what they could not explain, and then read the code. They could name every package's job.
  About 450 comments stumped them and about 40 were untrue, **after the authors had just rewritten 1,500 or more.** They rewrote 550.

**Reading comments found bugs that no storm had.** "Any table or frame fits in it" was untrue, and a valid bundle crashed each node that read it.
The comment on the fence's scopes led to a purge that was ordered against nothing in its repository.

Pushes take as long as before. `make bench` with the calm and rough fleets, three runs each in turn on an idle machine:

| | `bc833ee` | `daf4282` |
|---|---|---|
| Calm p50, s | 0.91, 1.20, 1.04 | 0.76, 1.00, 0.93 |
| Rough p50, s | 0.83, 1.15, 1.03 | 1.39, 1.02, 0.97 |
| Rough over calm, p99 | 0.91, 0.92, 0.93 | **2.02**, 1.01, 1.07 |
| Hosts' bytes over the changed files', calm | 0.001 each | **0.028, 0.032, 0.025** |

The virtual machine waited 329 s in all for its cores in the run with 2.02, though it waited longer in one old run. The hosts' bytes were 0.02 or more in 2 of 9 further runs on VMs, and in none of 9 old ones.
Stagers restock kept copies in both. We did not find why that falls within the timed pushes more often now.

## Left as found

- With three control disks rolled back and the other two replaced, a replaced node that returns on its old folder is seated with another catalog. That is beyond
  the promised faults, and only the comparison of replicas stands against it.
- A failed inventory of a verified host is not repeated until the next regular one. A piece is called damaged after one bad read, if three failed reads came before it.
- A fleet with no room left gets only the least rate for audits.
- `clock`, `rpc` and `catalog/compaction` each have a second job. "Scope" has three meanings, and routes and queries keep "keeper", "marks" and "held" in old senses.
