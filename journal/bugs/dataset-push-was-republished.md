# `republish` published a private push of `datasets`

**Found by** a tester, which is a model, in [an earlier fix](withholding-had-two-gaps.md).

**How it showed.** After a restore, `push_to_hub(private=True)` uploaded to a withheld dataset. `republish --all` ran before its commit. The push exited 0, and an outsider read the rows.

**Cause.** Only a request to create a repository marked it. That library sends none if it finds the repository.

**Fix.** The lookup with which its push begins marks it too. If it has been published meanwhile, the push is asked what it wants, as for any public one.

## Cost

One more query for a push to a private dataset. A withheld one stays private even if that push wanted nothing of the kind, and never commits.
Releases of `datasets` other than 5 are not recognised.

## Tests

`TestAWithheldDatasetStaysPrivateOnceAPushHasBegun`.
