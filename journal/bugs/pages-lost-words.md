# The pages lost a user's words, and misled about files

**Found by** a tester, which is a model, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A comment lost `<unk>`, and everything after `<title>` | The cleaner drops the tags that it does not allow, and the content of some | `web/tags.go` escapes them first. In a card it escapes only names that HTML does not know, since cards carry markup for other sites |
| A comment that was sent with a second Merge or Close vanished | The catalog took the whole form for a repeat, by its status alone | The page then sends the comment by itself. The catalog recognises one that was made |
| A comment vanished if the login had ended | The page for signing in took the form's place | That page, and the page for errors, show it for copying |
| Closing an outsider's pull request dropped its files with no warning, and Reopen was then refused | The page did not know | It warns, and offers Reopen only while the pull request has its ref |
| A file of one block ten times read "Deduplicated 0%" by Xet, and "was already on the hub" by LFS | Every term in a new bundle counted as new | A chunk counts once, and the words name repeats too |

## Cost

One more command for a merge or close with a comment. Files that were pushed before keep their figure.

## Tests

`TestACommentKeepsItsWordsInAngleBrackets`, `TestNoCommentVanishes`, `TestThePageSaysThatClosingDropsAnOutsidersFiles` and `TestAChunkThatRepeatsIsNewOnlyOnce`.
