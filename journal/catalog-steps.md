# What the catalog stores, and how a step stays safe

The catalog has to order uploads, placement, repair and cleanup for 27 million bundles, with every
step bounded and no safety resting on a clock. These choices were made on paper before any of it
ran, so the sizes below are arithmetic. The measured ones are in
[the catalog's figures](earlier-figures.md#a-full-catalog).

## One kind of piece

The first sketch named shards by generation, attempt and index, and staged copies by generation
alone. That breaks when a commit stages a degraded bundle again: a late order to delete the old
copy, from a paused node, would delete the new one. Naming copies by attempt too removed the race
and half the code. Stagers and hosts now share one store, one survey and one rule: a piece whose
attempt is closed, and which its generation does not list, is condemned for ever.

## Results merge instead of competing

| Option | Cost |
|---|---|
| Accept one result for a generation and close its other attempts | Needs an index of attempts by generation. Replacing a staged copy would cancel a placement in flight. With 25 hosts up, no work counts. |
| Accept each attempt once, and take only the pieces that fill a gap | The merge must keep hosts distinct and domains under their cap. |

We merge. A second complete placement fills nothing, so all its shards are condemned in the same step.

## A bad piece is marked, not dropped

Dropping a shard that fails its check condemns it. If 21 hosts returned flipped bytes for a minute,
or came back with a disk unmounted, the hub would then delete good data. So such a piece is marked
missing, stops counting, and stays listed until a new one takes its slot.

## No index from hosts to shards

An index would have 30 rows a bundle, 810 million in all, and add 30 writes to each placement. One
lost host touches 5% of all bundles, so a scan of every generation reads only 20 times as many rows
as the index would, and serves any number of hosts at once. Losing a host is one row: its pieces
stop counting because counting looks at the node. Shard lists are varints, about 5 bytes a shard
against about 11 as CBOR arrays.

## Files belong to a repository

A global file table needs a second table of who may use each file, and the first uploader's recipe
would serve everyone. Dedup answers for a public copy would then list the bundles of a private
repository. With one record for each repository, the recipe holds only what that repository's
uploader proved. The price is a second record when a file is copied.

Only committed files hold references on bundles. If every file record held them, freeing a deleted
repository would take three passes and two grace periods: retire the file, delete it and retire its
bundles, delete those. As it is, the commit step, which has to check each bundle anyway, takes the
references, and two passes are enough.

## Exactly once, without a clock

A resent command must return its first result. Expiring results by time would let a paused gateway,
or one with a wrong clock, run a command twice. Each entry instead carries a step that its sender
had already seen. The catalog keeps 131,072 steps of results and refuses an entry older than that.

## One confirmation for a crowd

Sending every lookup to the leader makes its load follow the clients. Leases need clocks. Instead
the catalog has two counters, one for names and one for removed data. A gateway asks for them, one
call at a time, and answers from its cache whatever was read since they last moved. The price is
that any commit makes each gateway read again each lookup that is in use.
