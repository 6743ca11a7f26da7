# Two squashes at once share their figures (open)

Known from the code, and shown by `test/known/catalog/squashes_share_their_figures.py`. If two branches of one repository are squashed at once, each answer may count the other's files, or miss its own.
What is freed is right, and so is `granary space`.

A repository has one queue of objects to release, and one row that adds up what they free. Nothing says which squash an object was queued for.

A fix would have a squash first help to empty that queue, and keep a row for each request, which something must clear when a gateway dies. That is a new command,
and it makes a squash wait for other people's deletions. It was not built.
