# A salvage stored purged chunks again

**Found by** a model, as an independent tester, before the salvage was released. A compacted bundle was lost while its old generation waited out the grace. The salvage stored that one whole, so 1.0 MB became 3.1 MB, and a purged file's time on the hosts began anew.

**Cause.** A salvage wanted every chunk of the hash, and recorded its result as a user's upload, which forgets what was retired.

**Fix.** A compacted bundle's files are saved as excerpts, as they are whenever a chunk is not found. A salvage of any other bundle leaves its retired chunks as they were, which has no test of its own.
`TestASalvageBringsBackNoChunkThatCompactionDropped` shows the first.

**Cost.** Only committed files get excerpts, so one that only an undo keeps is not saved from such a bundle.
