# A cleanup pass stalled recoding for an hour

It was never released.

Each pass dropped every compaction that was waiting. That included those by which recoding makes a new base, so recoding waited until its deadline of an hour.

The queue now keeps a task for as long as its result is awaited, and the deadline is gone. `TestReplaceKeepsATaskForAsLongAsRunAllWaitsForIt` fails without that.
