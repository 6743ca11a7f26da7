# A push of nothing emptied the branch

**Found by** a model that pushed wrong folders.

**How it showed.** With `--delete '*'`, an empty folder or a mistyped `--include` deleted the model, and exited 0. A rank whose shard was
missing let its step be committed without that shard, and that commit could be released.

**Cause.** A push with no files was refused only if it had neither `--delete` nor `--part`. The hub cannot tell which shards a
`torch.distributed` checkpoint needs.

**Fix.** Every push and every part needs a file. A rank with nothing of its own can push a shared one, such as the config.

**Left.** A rank that has some of its files is taken at its word. So is a wrong folder that has files.

**Test.** `TestAStepThatLacksARankOrHasRanksAtOddsIsNotCommitted`.
