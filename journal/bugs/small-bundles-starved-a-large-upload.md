# Small bundles starved a large upload, which then stopped every step

A model found both, as an independent tester. While staging was full, one job's 4 MiB files through one gateway took each bit of room as it came free, and another user's 20 MiB through another never got in.
This round's turns for packs made that worse: packs left room for the upload, the small bundles took it, and so the turn never ended.

My first fix, for packs, had stopped at the reported case. A stager's turn now binds everything that fits into a large upload's headroom. Small bundles may take that headroom once in each turn, so a small commit still passes.
`TestSmallBundlesPassALargeUploadButDoNotStarveIt` shows it.

A small commit that comes behind 16 MiB of others now waits for the upload's turn, or for 20 s if the hosts have stopped taking bytes.
