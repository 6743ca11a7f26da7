# Tags' messages broke the list of refs

A tester, which is a model, made 4,200 tags with the longest message. The repository could no longer be listed or cloned, and duplicating it took each control node past 2 GiB.

## Cause

A message is in its ref's row. Listing reads all those rows in one query, and a duplicate copies them in one command. Each message was bounded, but 50,000 of them pass both budgets.

## Fix

From version 5 the messages of a repository's tags can have 32 MiB together, which is an eighth of a query's budget. A tag with no message is always accepted.

A row of its own for each message was considered. It would mend the listing, but a duplicate would still copy them all, and any writer could still put 3 GB into the catalog.

## Cost

A new limit. Tags from before version 5 are not counted, so a repository that is already too large to list stays so until some of them are deleted by name.

## Test

`TestTheMessagesOfARepositorysTagsAreBounded` in `internal/catalog/repos/revisions`.
