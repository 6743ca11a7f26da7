# A card's page lost all that followed `<title of paper = X>`

**Found by** a tester, which is a model, as the limit of [an earlier fix](a-card-lost-words-that-html-knows.md).

**How it showed.** An unclosed `<title of paper = X>` or `<script lang=python>` dropped the rest of the card, and `<a person>` vanished.

**Cause.** A tag with an `=` was always taken for markup, and so was every element that the cleaner can show.

**Fix.** A tag that would swallow the rest of the card is a word if the card never closes it. So is an `a` or `img` whose attributes have no value.
Words are escaped before the cleaner runs, and the cleaner is unchanged. There was no wrong guess.

## Cost

An `<iframe src=x />` with no end tag now shows as text. After an unclosed `<script>` or `<style>` that begins a line, the rest is shown but not formatted, since Markdown takes it all for HTML.

## Tests

`TestCardsAreCleanedAndLinked`. Checked on a cluster's page, but not in a browser.
