# Quotas on stored bytes

## The problem

A model that tried Granary as an RL engineer would had a quota of 700 MB and 234 MB stored. Its third step, a patch of 1 MB, was refused, since each step counted as 269 MB.

## Options

A file's stored size is not known at its commit. It shares bundles with other files, the stock client's upload may be recoded later, and compaction moves its chunks.

| Option | Result |
|---|---|
| Charge each bundle to an owner as it is stored, patched and deleted | Not built. It adds work for each of a step's thousands of bundles to the leader's log, and needs a rule for a bundle whose first owner has let go |
| Use the figure of `granary space`, what deleting frees | Not built. Two owners that share a model would both be charged nothing |
| Count afterwards, and charge what has come since at its whole size | Not built. It never passes the quota, but refuses the same tester whenever two steps fall between two counts |
| Count afterwards, each owner as if alone, and refuse once a count is full | **Chosen.** A commit costs nothing more, and the count is the one that `retain --dry-run` makes |

## The price

Pushes can pass the quota until the next count. So the option is off by default, and one commit may bring no more new files than the whole quota.
A count reads every file's recipe, once for each such owner, and then rests nine times as long. We have not timed it on a large catalog.
A bundle of which an owner uses one chunk counts whole, so the charge is capped at the logical size.
