# A card's page showed the source of its SVG logo

**Found by** a tester, which is a model. [An earlier fix](pages-lost-words.md) caused it.

**How it showed.** An inline drawing or formula appeared as text, such as `<path d="M0 0L9 9"/>`.

**Cause.** A tag that HTML does not know was taken for a word, and SVG and MathML have names of their own.

**Fix.** In a file, no tag inside `<svg>` or `<math>` is a word. The cleaner drops them, as it did before.

## Cost

After an `<svg>` or `<math>` that has attributes and never closes, words in angle brackets are dropped again.

## Tests

`TestACardsDrawingsAndFormulasAreNoWords`.
