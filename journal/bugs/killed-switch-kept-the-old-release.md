# A pull that was killed as it switched kept the old release

**Found by** a tester, which is a model. The next pull of the tag set all the old weights aside in `altered/`, although the hub still had them.

**Cause.** Another tag's file is deleted only if the hub serves it, and the commit to ask about came from the file's note. A pull removes the notes before it switches.

**Fix.** The list of files that pulls have put in the folder, which is synced before the switch, has that commit too. It is used only for a file with no note and with the
recorded size and time. The hub is still asked, and the file is still hashed, before it is deleted.

**Cost.** About 50 bytes for each file in the list. Earlier releases ignore the field.

**Test.** `TestAnotherTagsFilesNeedNoNoteToBeDeleted`.
