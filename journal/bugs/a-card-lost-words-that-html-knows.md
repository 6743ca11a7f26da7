# A card's page lost `<name>`, and all that followed `<title>`

**Found by** a tester, which is a model, as the limit of [an earlier fix](pages-lost-words.md).

**Cause.** In a card, every name that HTML knows was taken for markup, and the cleaner dropped it. That list has the names of attributes too.

**Fix.** A tag is a word if no attribute has a value, and its name has no end tag anywhere in the card. Checked on a cluster's pages, but not in a browser.

The first fix allowed no attributes at all. A second tester, also a model, showed that `<title of paper>` still took the rest of the card, that `</title_end>` passed for the end of `<title>`,
and that `<input>` was dropped.

A word was still taken for markup if the card also had that element, which is [fixed too](a-card-lost-a-word-beside-its-element.md).

## Cost

A `<center>` that the card never closes now shows as text.

## Tests

`TestCardsAreCleanedAndLinked`.
