# A file with a capital ending cloned as modified

An independent tester, which is a model, cloned a regular `TABLE.BIN` with `core.ignoreCase`, which git sets on macOS and Windows. The rule for `*.bin` then matched it, and the clone was not clean.

## Cause

A commit excepted a regular file from the rules for large files only if they matched it with case.

## Fix

From version 7 it also excepts a file that they match once both are in small letters. Refusing the clone would have stopped it on Linux too, where it is right.

## Cost

Each commit parses its rules once more. These exceptions end once there are 1,000 in all, which keeps room for those that every system needs.
A file from before version 7 gets its exception when it or `.gitattributes` next changes.

## Test

`TestRegularFilesAreExceptedWhereGitIgnoresCase` in `internal/catalog/repos/trees`. The tester's script passed with real git on Linux, with that setting made by hand.
