# A pull left another model's tokenizer.json

A model showed this, as an independent tester. The revision had only `tokenizer.model`. The pull exited 0 beside an old `tokenizer.json`, which transformers prefers.

The check for files that a loader would take in place of the revision's knew only weights. It now also refuses a `tokenizer.json` that is not the repository's, in a folder to which the pull brings a tokenizer.
Somebody who has converted the tokenizer on purpose keeps it with `--exclude`. `TestWhatAPullMayRemoveOrReplace` has the cases.
