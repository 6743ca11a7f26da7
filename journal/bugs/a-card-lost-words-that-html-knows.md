# A card's page lost `<name>`, and all that followed `<title>`

**Found by** a tester, which is a model, as the limit of [an earlier fix](pages-lost-words.md).

**Cause.** In a card, every name that HTML knows was taken for markup, and the cleaner dropped it. That list has the names of attributes too.

**Fix.** A tag with no attributes, whose name has no end tag anywhere in the card, is a word. Checked by rendering only, and not in a browser.

## Cost

A `<center>` that the card never closes now shows as text.

## Tests

`TestCardsAreCleanedAndLinked`.
