# An empty argument published the working directory

A model found this, as an independent tester: `granary push REPO "$UNSET"` committed the job's `.env`. Another found that `granary release REPO prod "$UNSET" --wait` exited 0 and released nothing.

Every command took an empty string for an absent one, or for the working directory. By reading, so did `--local-dir`, `--exec`, and the optional owner or repository of `space`, `undo list` and `republish`.

One check of the whole command line now refuses any empty argument. It comes before the parser, which makes a path absolute at once, and which also reads empty values from the environment and from files, where they are harmless.
Only `--base` may be empty, as at a script's first step.

`TestAnEmptyArgumentIsRefused` shows it.
