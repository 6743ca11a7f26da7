# A small card or comment took a gateway to many GiB

A tester, which is a model, made a card of a list nested 2,000 deep and 26,000 empty lines. Each view of those 30 kB took a gateway past 5 GiB.
Any reader could post the same as a comment.

## Cause

The Markdown parser keeps a record for each open block on each line, and an empty line closes no list. Our estimate of the cost charged for
nesting only on the line that opened it.

## Fix

The work on blocks is counted, not estimated. The parser reads through a meter, which stops it at 100 open blocks, or when it has looked at lines
more than twice for each byte. Such a text is shown as it was typed.

The suggested fix was to carry the estimate of nesting over empty lines. That would not have been enough. A random search over 48,000 texts
made of repeated tokens showed that footnotes nest too, and that `[^a]: ` at the start of a line hid any nesting from the estimate.
It also showed that a line of `www._www._...` takes quadratic time, about 13 s for the largest card by extrapolation. Reading the code gave one more:
short rows under a wide header make five cells for each byte. The estimate for paragraphs and tables charges for those two.

My first version charged five times as much for each `|`, on any line. A second tester found small, ordinary cards shown as typed, such as one with a
tokenizer's `<|tokens|>` in a code block. Only the row of dashes under a header sets a table's width, so only such rows count.

After the fix, the worst of 11,000 texts of 100 kB allocated 925 bytes in all for each byte, garbage included, and took 4 µs for each.
It was nothing but empty headings. Before, the worst of 24 kB allocated 131,565 for each byte.

## Cost

A real card is shown as typed if its lists are nested about 50 deep, or if most of its table cells are missing.

## Test

`TestOnlyAbsurdMarkdownIsLeftUnparsed` in `internal/gateway/web`.
