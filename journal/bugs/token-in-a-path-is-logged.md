# A token in a URL's path was logged

**Found by** a tester, which is a model. It saw this once, and left no script.

**How it showed.** We put Hub tokens into eleven kinds of path, with four methods, and the log had none of them. But a Xet token or another signed value was hidden only
at the places where the hub itself puts one.

**Cause.** `Redact` knew those by what came before them.

**Fix.** It also hides any word that is longer than a name can be.

## Cost

A file's name of 97 or more letters, digits and dashes in a row is hidden in the log too.

## Tests

`TestLogsAndMetricsHoldNoSecret`.
