# `granary retain lab --repo-type dataset --last 1` purged the models' checkpoints

A tester, which is a model, ran that command. It exited 0, and the next pass purged two of a model's three checkpoints.

## Cause

An owner's default covers both types, and the flag was dropped. `protect` with an owner, `import` of an owner, and `audit` and `undo list` with no repository dropped it too.

## Fix

Those commands refuse `--repo-type` unless they name one repository. Refusing only `dataset` would have left `--repo-type model` to purge the datasets, so the flag has no default
value any more, and the commands can tell that it was given.

## Cost

A script that gave the flag with an owner fails until the flag is removed.

## Test

`TestARepositoryTypeIsRefusedWhereItWouldBeIgnored` in `cmd/granary`.
