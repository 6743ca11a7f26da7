# How revisions are stored

A commit is one step of the catalog, and every other step waits behind it. It has to stay short with 100,000 files
in one folder and 10,000 commits behind it, produce git's own ids, and keep exact reference counts for cleanup.

All times here are from a 32-core machine that other builds and tests kept overloaded, so compare them only with each
other. Quiet figures are in [the earlier figures](earlier-figures.md#the-hub-api).

## Pages

| Option | One file changes in a folder of 100,000 | |
|---|---|---|
| Git's objects, one row for each folder | Writes 5 MB and 100,000 counts | Arithmetic; not built |
| One row for each path and version | Writes one row, but a branch, a squash or a duplicate has to touch every path | Not built |
| Each folder a tree of shared pages | Writes 12 KB | Built |

A page has 16 to 96 entries, cut where a hash of the name says so, and is named by its SHA-256. Pages that shrink are
never joined. That gives up one layout for each content, which nothing needs: git's tree id already identifies a folder.

An entry carries the number of the commit that last changed it, so "last commit" is one lookup. It cannot carry the
commit's id, which is not known until the tree is. After a squash, numbers below the new root's stand for the root.

Pages belong to a repository. Deleting one then needs no counting, only deleting by prefix. The price is that a
duplicate copies rows.

## The part that cannot be small

Git's id of a folder is a SHA-1 over all its entries, so a commit reads the whole of each folder that it changes. We
had hoped that CBOR pages would do, since SHA-1 of 5 MB takes only 3 ms. Decoding took most of the step.
`BenchmarkCommitToALargeFolder`, three runs each, alternating:

| Pages | Commit | Step | Written |
|---|---|---|---|
| CBOR arrays, decoded into structs | 37e5216 | 145, 146, 155 ms | 20.7 KB |
| Varints and only the hashes that a kind has, scanned in place | 531082f | 39, 40, 41 ms | 11.6 KB |

More than half of what is left is Pebble finding about 3,000 leaves. Larger leaves would trade that for more counts
written by every commit, in small folders too. The limit of 1,000,000 entries in a revision bounds the step.

## Releasing and copying history

A count that falls to zero only queues its object, which keeps holding what is below it. So whatever exists is whole,
a new reference can take an object off the queue, and no step follows a long chain. A duplicate is the same walk in
reverse, under no name until it is done.

The first version took the queue in key order, which is hash order. On the full-size repository a duplicate took 87 s,
and a squash was stopped unfinished after 53 s. The profile showed two causes: each count was rewritten once for every
page that shared it, and each pass over the queue stepped over the tombstones of the one before.

Now a step goes depth first, so it meets a commit's pages and then its parent's nearly equal ones, and it changes
counts in memory. `BenchmarkDuplicateAndSquash`, 2,000 commits in random order, three runs each, alternating:

| Walk | Commit | Duplicate | Squash |
|---|---|---|---|
| In hash order, writing every change | e2f35e8 | 1.53, 1.60, 1.73 s | 1.17, 1.18, 1.22 s |
| Depth first, counting in memory | 17d67c9 | 0.50, 0.54, 0.61 s | 0.35, 0.35, 0.49 s |

At full size, where the history appends, one run gave 8.8 s and 2.7 s.

That change opened a leak. A file could now wait in the queue with no count, and deleting its repository looked only at
files with counts. The property test passed, because it seldom deletes a repository in the middle of a release. We
found it by reading, and `TestDeletingARepositoryHalfwayThroughARelease` failed before the fix.

## Replays

A commit stores a digest of its request. A resent request is a replay if the head has that digest, or if it names a
parent and one of the head's last 1,000 ancestors has it. A table from digest to commit would be quicker, but wrong: if
the branch had been deleted and made again, it would report success for a commit that the branch lacks.

The digest includes how often the repository has been purged. Otherwise uploading a purged file again would pass for
a replay, and the file would stay unreadable.

We first made a commit for every request, expecting clients to skip empty ones. Without Xet, 1.32 and 2.9 send an empty
commit when a folder is unchanged apart from an ignored file. Now a commit that leaves the root page as it was returns
the head.

Two branches can get the same git commit within one second. We first stored it once, which was wrong: git cannot tell a
large file from the text of its pointer, so one branch could get the other's bytes. The later commit is now dated a
second on.

## Purging

The public Hub rewrites history to remove a file. That changes every later commit id, which release jobs pin and
gateways cache for ever, and it is work in proportion to the history. We drop the bytes, leave the commits, and add one
commit to each branch that has the file.

## Listings

A search reads one cached list of all repositories and filters it on the gateway. Any commit makes that list stale, so
the first search afterwards fetches 9,000 rows. Filtering on the leader would scan the same rows once for each user and
query instead of once for each gateway.

The JSON of a tree or of `siblings` is made once and shared, since a crowd asking for 100,000 names would otherwise hold
a copy each. A repeated request for that repository's info went from 39 ms to 8 ms (medians of 10, one run each).

## Markdown

We assumed that a limit of 256 KiB would bound the cost of showing a card. With goldmark, that much of `[a](` took 26 s,
of `> ` 18 s and of `*a_ ` 50 s. The parser cannot be interrupted, so a linear pass now estimates the quadratic parts
first, and a card over the budget is shown as plain text. The slowest of 32 such inputs then took 0.45 s.
