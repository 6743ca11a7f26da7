# Bounding what one user can make the hub do

"A command does bounded work" was a promise that each command kept for itself, and the bounds multiplied: 2,000 paths times
2,200 bundles held the apply loop for 12.6 s. Gateways had five budgets that counted bodies by their length, so 40 preuploads of
`{},{},...` took one with `--memory 1GiB` to 2.4 GiB. All times here are from a shared machine, and show only proportions.

## Stopping a command

| Option | Why not, or why |
|---|---|
| A limit in each loop | It is what we had. Nobody had multiplied them. |
| A timer | Replicas would stop at different rows. |
| Count cache misses | The count would depend on prefetching, and 2,000 passes over cached rows were the fault. |
| Charge every row in the tables, and unwind by a panic | Chosen. The undo log was there already, and a new command cannot forget. |

We wanted a budget of about 100 ms. The limits already promised rule that out: 25,000 files in 50,000 folders cost 1.14 million
units, and healing a file of 65,536 bundles 1.33 million. A step of cleanup must fit whatever the released version let in, or it would
be refused for ever. So the budget is 1.57 million, 2 to 3 s. To go lower, a commit must take its references in earlier steps.

Reading a row costs one unit, writing one costs two, and every 512 bytes cost one more. A unit takes 1 to 3 µs while the catalog is in memory.
`go test -v ./internal/catalog` prints what the largest honest commands cost now, out of 1,572,864:

| Command | Units |
|---|---|
| Commit of one 140 GB file | under 500 once prepared, otherwise 24,000 |
| Commit of ten, unprepared | 244,000 |
| Pull request of 2,000 paths that name one such file | 16,000 |
| Commit of a file of 65,536 bundles | 613,000 |
| Pull request of 25,000 large files in 50,000 folders | 1,350,000 |

## Many commands, each within budget

A budget of seconds is little use if one user can queue 30 of them.

| Option | Why not, or why |
|---|---|
| One command in the log for each user | Small commits of one service account would each wait for a sync. |
| Bill afterwards, from a token bucket | The first burst is in the log before any bill. |
| A dry run on the leader | The state can change between the run and the log. |
| Put an allowance in the entry, and retry with more | Chosen. It holds by construction. |

A try that runs out is not remembered, so the same entry can come again and still runs once. The price is one more round of Raft for
a commit above 2,048 units, and two above 32,768. With 30 pull requests of 1,500 files in 100 bundles each sent at once, another
user's commits took 7 ms at the median and 1.1 s at worst; on the released version, 14.8 s at worst. The flood itself took 39 s instead of 15.

## Memory

One pool, of which a user can have half, so that another's largest request always fits. The heap got a floor of 480 MiB, taken from
the cache: the largest commit needs about 120 MiB, and the old heap at 1 GiB was 256 MiB with 160 MiB of caches in it.

Not every size is known at the start. A request that holds memory and waits for more can deadlock with its like. Our first answer
was to admit a request only with 32 MiB free beside it, and to time the rest out after 15 s. Twenty views of one large diff then took
60 s, and some were refused. Now a read gives everything back and runs again with twice its need, and the same twenty take 4 s. A change
cannot run again, since its body is gone, so it keeps the first rule.

| Load on `--memory 1GiB` | Released | Now |
|---|---|---|
| 40 preuploads of 4 MiB of empty entries | 2,410 MiB | 78 MiB |
| Two manifests of empty files | 1.7 GiB | 68 MiB |
| 60 listings of 2 MiB of paths that JSON escapes | | 490 MiB, where the collector holds the heap |

### Uploads that are slow or stuck

Two users' commits each reserved 120 of 240 MiB before their bodies arrived, and a third user's snapshot never finished.

| Option | Why not, or why |
|---|---|
| Uploads may hold only half | One user's upload would then stop everyone else's |
| Write bodies to disk first | Needs a second budget, and does nothing for uploads that wait for staging |
| Let every body grow as it arrives | Bodies that all wait to grow deadlock, and the stock client sends a commit only once |
| Bodies grow while they hold at most half, one for each user; the others reserve their most | Chosen. Any one of them can always finish. Three slow commits held 6 MiB in their first seconds |
| A spare pool for reads, out of the room for garbage | Chosen too, since an upload that waits for staging really does hold its memory. It is a quarter, because a half would not fit the smallest heap |

## What the count misses

A manifest of 50,000 equal files took 100 s within every budget. Each repeat wrote the same row, and we believe that each scan
then stepped over all of its earlier versions inside Pebble, which no deterministic count can see. Gateways now record a file once, and it takes under a second.
Deleted rows cost a scan in the same way until they are compacted.
