# Which lookups a commit makes stale

One counter, `Versions.Names`, said when any name last changed. Every commit moved it, so each gateway asked the leader again about
every token, repository and branch, and requests waited for those answers.

| Option | Why not, or cost |
|---|---|
| A counter for each repository, read by each request | A confirmation is shared by requests for many repositories, so it would grow with the crowd |
| Counters for a fixed number of buckets, in `Versions` | `Versions` is stored with every command's result. A hundred busy repositories would touch most of a few hundred buckets |
| Each command and query names its repository | One that forgets, or that later reads a second repository, serves an old revision |
| **The confirmation lists the repositories changed since the gateway's last; tables say whose a row is** | One small row for each commit, in a ring |

The records form a chain from `Versions.Names` backwards. A command that leaves none breaks the chain, and the break counts as a change to
everything. That one rule covers accounts, new tables, the steps before version 2, a restore, an overwritten slot and a gateway that is far behind.

Creating, renaming or deleting a repository, deleting a ref, and any change to an account or token still count as a change to everything.
They are rare beside commits.

A test counts the queries: none after a commit elsewhere. [A release with one token](earlier-figures.md#metadata) is no faster for it.
What is saved grows with the number of distinct tokens and repositories in use, and that was not timed.
