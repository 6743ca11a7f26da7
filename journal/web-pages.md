# The web pages: search, forms and diffs

## Searching the words of cards

A card is a file, and one over 4 KiB lies on the hosts. A search among 10,000 repositories cannot read them all.

| Option | Problem | |
|---|---|---|
| Put the words in the repository's row | Any commit makes gateways fetch all the rows again: 10 MB more for each 1 KB of words. Cards pushed before the upgrade are never found | Not built |
| An inverted index in the catalog | A thousand rows for a card, which every undo, duplicate and purge must also keep right | Not built |
| Each gateway keeps the words in memory, and reads the cards that have changed when somebody searches | The first searches after a restart are incomplete, and say so. A long card loses its last words in a large hub | Built |

With 10,000 cards a gateway of 8 GiB keeps about 6 KB of each, and the smallest 1.5 KB. A search scans those bytes once for each of at most 16 words.
`go test -run - -bench Search ./internal/gateway/web` times it.

## A form that is sent twice

| Option | Problem | |
|---|---|---|
| Only a script that ignores the second click | A resend after a timeout, or from a second tab, still acts twice | Kept as a first guard |
| The gateway reads the thread first | Two requests at once both find nothing | Not built |
| A random id in each form, stored by the catalog | A new table, which must expire | Not built |
| The form says how many events it showed, and the command looks for its own event among the later ones | It needs cluster version 2. The same words sent twice from one loading of a page are one comment | Built |

A merge also names the commit that its page showed. Otherwise the author could push between the review and the click.

## Diffs

The first library stopped searching after 100 edits and showed all the rest as replaced, which makes a larger limit useless for a vocabulary.
An anchored diff takes O(n log n) whatever the number of edits: 500 edits in a file of 1 MB show as 500. It matches only from lines that occur
once, so in a file of nothing but repeated lines it shows all between the first change and the last as replaced.
