# The compare page and `granary space` told of a private base

Three models found these, as independent testers.

- The compare and commit pages gave each tensor's patch size to a reader who could not read the base. That shows which layers differ from a private model.
- `granary space`, `retain --dry-run` and a purge said that deleting such a file frees 0 bytes. That is wrong, and no plain file gives that answer.

## Cause and fix

`inspect` had the check of who may see a patch, and `tensordiff` read patches by itself. Both now get them from `api.Viewer.Inspect`.
The figures left a hidden patch out. They now count it as the plain bundle that its holder takes it for.

A comparison now asks the leader once for each bundle of a changed file.

## Tests

`TestComparingTensorsTellsNothingOfAPrivateBase`. `TestWhoeverHasAPatchedBundleHasItsCarriers` demanded the three zeros, and now demands the plain size.
