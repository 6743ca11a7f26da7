# A `config.json` with `Infinity` got a 422

Python's `NaN` and `Infinity` were replaced only at the end of a line, as `transformers` writes them, so a file on one line was refused.
They are now replaced anywhere outside a string: `TestPythonsNumbersAreReadAnywhereOutsideStrings`.
