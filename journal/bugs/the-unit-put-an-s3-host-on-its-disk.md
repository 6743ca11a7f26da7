# The systemd unit put an S3 host's shards on the local disk

A model found this, as an independent tester. The unit passed `--dir`, which silently won over the bucket in `host.json`. The manual says that such a machine can be replaced freely.

The unit now gives its folder as a default, in `GRANARY_DIR`.

That alone would have done harm: every host that had met the bug would restart on an empty bucket. So a node refuses to start if its file names a bucket while `--dir` names a folder,
or while the default folder has data. The refusal says to copy the data.

`TestANodeNeverPassesOverTheFolderThatItsFileNames` shows it.
