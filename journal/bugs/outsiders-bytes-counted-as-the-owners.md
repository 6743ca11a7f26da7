# An outsider's bytes counted as the owner's, or not at all

A tester, which is a model, found three ways in which the bytes of outsiders' pull requests slipped out of their own count.

| What happened | Cause | Fix, from version 5 |
|---|---|---|
| An open pull request made `undelete` fail for the quota, and nobody could close it | The check took the repository's whole size | It takes the owner's own bytes |
| Closing one of two equal pull requests used up the owner's quota | Closing ended the count whether or not the files were released | The count falls as files are released. What is left stays proposed while an outsider's open pull request has files or commits of another |
| Moves took an owner to 3.6 times its quota | A move was checked only against the owner's own bytes | Its proposed bytes need room among the new owner's proposed bytes |

Counting a shared file for both pull requests was considered. The owner's own bytes are the total less the proposed ones, so that would have given the owner room that does not exist.

I first told a closed pull request's file by the discussion's status. The command that closes it releases files before it stores that status, so the test now goes by the ref.

## Cost

An undelete asks no room for pull requests, so it can take an owner past twice its quota until some are closed. Asking would let an outsider fill that room, and so cost the owner the repository.
A commit to an outsider's pull request reads one more row for each file, if the repository has proposed bytes.

## Tests

`TestAnOutsiderCannotBlockAnUndelete`, `TestBytesStayProposedWhileAnyOutsidersPullRequestHasThem` and `TestAMoveNeedsRoomForItsPullRequests` in `internal/catalog/repos/quotas`.
