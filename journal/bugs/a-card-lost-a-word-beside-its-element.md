# A card's page lost `<style>` and what followed if the card also had a style sheet

**Found by** a model, as the limit of [an earlier fix](a-card-lost-words-that-html-knows.md).

**Cause.** One end tag anywhere in the card made every opening tag of that name markup.

**Fix.** Each end tag is paired with the nearest opening tag before it. One that is left over, has no attribute with a value, and would swallow what follows, is a word. The cleaner still runs afterwards.

**What failed.** The first fix paired the tags of every element that the cleaner drops. A tester, which is a model, wrote 18 sloppy cards, and 12 then showed a stray `<center>`, `<font>` or the like. The narrower rule mends nine of those.

**Left.** A word such as `<video>` is still dropped if the card also has that element. The text after it stays.

**Cost.** One more pass over the card's HTML. A style sheet or a script that has its own opening tag twice shows its start as text.

**Tests.** `TestCardsAreCleanedAndLinked`, and a card's page on a cluster before and after.
