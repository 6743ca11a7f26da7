# A config file took a bare number for nanoseconds

A tester, which is a model, wrote `"gc-grace": 604800` in `control.json`. The nodes took it for 0.6 ms, and two cleanup passes
destroyed a repository that had been deleted seconds before. `"gc-grace": "-1h"` was accepted too, and `"capacity"` in a stager's
file was ignored, so that the stager used the whole disk.

## Cause

The file's values went to the flag parser as JSON values, and its mapper for times reads a number as nanoseconds. Keys were checked
against the flags of every command, not those of the one being run. Nothing refused a negative time, on the command line either.

## Fix

A config file refuses whatever the command line refuses. A number is passed on as the text that would be typed, and a key must be a flag of
the role that is being started. Every flag that takes a time refuses a negative one, except the simulator's `--clock`.

Refusing numbers only for times, as first suggested, would have left the next numeric flag to the same mistake.

## Cost

A node whose file has such a value, or another role's key, does not start until the file is mended. The error names the line.

## Tests

`TestAConfigurationErrorNamesItsLine` and `TestOnlyAClockMayBeSetBack` in `cmd/granary`.
