# A filtered pull stripped a cache's ref of its weights

**Found by** a tester, which is a model. The ref lost its unet when that changed precision, or its GGUF file, as long as the pull brought some other weights.

**Cause.** Any weights that were brought excused a loss, and other formats did not count beside safetensors.

**Fix.** A lost file is looked for in widening groups: its family, its folder and format, its folder, the commit. The first group in which the commit has weights must have a whole set brought. Only [a trainer's state](pull-left-old-weights.md) is exempt.

**Cost.** A follower stops with a message if another download gave its ref an export, and that export changes.

**Test.** `TestAFilteredPullLeavesARefItsWeights`.
