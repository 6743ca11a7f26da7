# `granary republish` published what was written in private

**Found by** a tester, which is a model.

**How it showed.** An owner had made her repository private after the backup, and the restore kept it private. She commented on an old discussion, edited a comment,
changed a title or made a tag with a message. An operator then ran `granary republish --all`, and a stranger could read each of them.

**Cause.** The command knew a changed repository by its name and its numbers of commits and discussions. None of these acts changes those.

**Fix.** It also compares the last command that made or moved a ref. Every new or edited event of a discussion marks the repository's entry in the list of the withheld.
Hiding a comment does not, since it only takes words away.

## Cost

One more lookup for each event of a discussion. Version 5: two fields. Such a repository must be published by one of its admins.

## Tests

`TestWordsWrittenSinceARestoreAreNotPublished`.
