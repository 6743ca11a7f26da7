# `--local-dir=~/model` filled a folder called `~`

A model found this, as an independent tester. No shell expands a tilde after `=`, nor in a node's file of flags, and only some flags had the parser's type for paths.

The check that already refuses a URL in every flag for a file or folder now also expands the tilde. If a folder called `~` has that path, the command refuses, since a node that the last release ran may have its data there.

`TestEveryFlagForAFileOrFolderRefusesAURLAndExpandsATilde` and `TestATildeIsRefusedIfAFolderOfThatNameHasThePath` show it. `~user/` is not expanded.
