# A folder that was not to be pushed failed the push

A model found this, as an independent tester. `--include 'checkpoint-200/*'` failed while the trainer deleted `checkpoint-100/`, because the push read every folder and took any error for fatal.

It no longer reads a folder in which the patterns can choose nothing. Ignoring every folder that has gone would be simpler, but would commit a checkpoint without a folder that was just renamed.
So a pattern that starts with a wildcard, such as `*.safetensors`, still fails beside a deletion. `TestAFolderThatCanHaveNoChosenFileMayGoDuringTheListing` fails without the fix.
