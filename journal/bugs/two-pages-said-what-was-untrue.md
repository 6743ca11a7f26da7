# Two pages said what was untrue

**Found by** a tester, which is a model.

- A pull request's page said that closing can drop files "unless its author can write here", and said nothing to an author who could. But files that were proposed as an outsider's
  are dropped whatever the author has become, since they were never counted against the owner's quota. The page now says so to all who can close it: `TestThePageWarnsOfClosingAfterTheAuthorHasBecomeAWriter`.
- A file's page said that equal files "are stored once". Two equal new files in one upload can both be sent, and the hub stores bundles as they come. It keeps one record, and does not note
  whether there was a second. So the page now says that both paths use one copy, and that a spare one takes room until it is removed.
