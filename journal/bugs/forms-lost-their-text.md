# Forms lost their text, and pages misled

An independent tester, which is a model, found these in Chromium. Each fix was looked at there too.
The tests are in `internal/gateway/web` (`forms_test.go`, `buckets_test.go` and `web_test.go`), and in `internal/gateway/hub/attachment_test.go`.

| How it showed | Cause | Fix |
|---|---|---|
| A comment of over 256 KiB got a bare 413 | Its form was not read | Forms of up to 2 MiB are read, and shown again with the limit. A longer one still gets the 413 |
| The token and undo forms were lost after a sign-out | Signing in led to the front page | It leads back to the form, which is filled in from the query |
| A second Undo said that it takes an admin | The hub forgets an undone change, and its refusal left that reason out | The gateway's refusal names that reason first. The command's own text is replicated, so it stays |
| The move of a tag that is protected for releases was offered for undo | Pages did not look at protections | They offer `release --back`, or another name. The refusal of `granary undo` names it too |
| A list past its last file said that there are none | An empty page was taken for an empty bucket. Repositories had the same flaw | It says that there are no more |
| `50%25.txt` was saved as `50%.txt` | Chromium decodes a plain `filename` | Such a name is also sent as `filename*` |
| The audit filter missed a name with a space at its end | It was not trimmed | Both names are trimmed |
| A card dropped the word `<video>` if it also had that element | Any end tag made every such tag markup | A bare tag with no end tag of its own is a word. Tags such as `<center>` are excepted, since people leave them open |

## Cost

A comment's form reserves eight times its size, which is now up to 16 MiB. A list of changes makes two cached queries for each moved tag.
