# `undo` and `audit` printed control characters

**Found by** a tester, which is a model.

**How it showed.** A branch's name may have characters such as U+009B and U+202E. Tables hid them, but `--json` and the refusal of an undo printed them.

**Cause.** Package `json` escapes only the ASCII controls, and errors were printed as they came.

**Fix.** Every command's JSON escapes them, which changes no value, and every error has them replaced.

## Cost

None.

## Tests

`TestANameCannotSteerTheTerminalThroughJSONOrAnError`.
