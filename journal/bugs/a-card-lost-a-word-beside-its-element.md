# A card's page lost `<style>` and what followed if the card also had a style sheet

**Found by** a model, as the limit of [an earlier fix](a-card-lost-words-that-html-knows.md).

**Cause.** One end tag anywhere in the card made every opening tag of that name markup.

**Fix.** Each end tag is paired with the nearest opening tag before it. One that is left over, and has no attribute with a value, is a word. The cleaner still runs afterwards.

**Cost.** One more pass over the card's HTML. A `<center>` that is opened twice and closed once now shows once as text. So does the start of a script that holds the text `<script>`.

**Tests.** `TestCardsAreCleanedAndLinked`, and a card's page on a cluster before and after.
