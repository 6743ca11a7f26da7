# Outsiders' pull requests and quotas

Any reader can open a pull request, and its files counted towards the owner's quota. With a quota of 1 MB, an outsider's 900 kB had the owner's 800 kB refused,
and closing the pull request freed nothing, since its ref stayed.

| Option | Why not, or why |
|---|---|
| Refuse outsiders' large files | Pull requests that convert weights are a common use. |
| Charge only the outsider | Most users have no quota, so nothing would bound it. |
| Mark each file with who pays | Exact, but commits, merges, branches, purges, undos and duplicates would each need a rule. |
| **Count them by pull request, and leave that count out when the owner pushes** | Built. An outsider's commit still needs room in the whole, so an owner holds at most twice its quota. |

An outsider who has a quota can also hold only that much in all open pull requests, or owners without one would be a way round it.

Closing gives up the ref, but only of an outsider's pull request that has files in bundles. A corrected README can be closed and reopened as before. Setting the ref back to its
base was the other way, but reopening would then succeed with the changes silently gone.

The count ends when the files have been released, and not at the close. In between, 2,000 files of a closed pull request would have blocked the owner.

An owner could pass its quota by copying a file from such a pull request, or by branching from it: 4.5 MB stayed under a quota of 3 MB. Now a writer's commit pays for
each file that it takes, for which a row says which pull request brought it. A writer's branch, tag or pull request pays for whole pull requests in its history, as a merge does.
Charging a copy for the whole would have refused a small file beside large ones. A file that one outsider's pull request takes from another's stays in the count of the first.

Refs had the same fault: 50,000 empty pull requests left the owner no branch or tag. The last 5,000 are now the writers'.

## Merging nothing

A merge that changed nothing reported the target's head, which was somebody else's commit. Refusing it would break scripts that merge what has meanwhile been
committed directly, so it makes an empty commit.
