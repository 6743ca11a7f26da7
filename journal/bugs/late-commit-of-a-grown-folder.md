# A late commit of over 25,000 files undid its successor

**Found by** a model that read [the fix for grown folders](grown-folder-cannot-be-uploaded.md), which it had not written.

**How it showed.** A proxy held such a commit of 2.9, and its job was killed. It arrived after its user's newer upload, and undid that.

**Cause.** The gateway names the head as the parent of a commit whose unchanged files it has left out. The catalog took that to mean that the sender had seen the head, and skipped its checks.

**Fix.** The command says who named the parent, and only the sender's counts.

The same reading found that [any summary like `upload_file`'s](calls-that-never-repeat-are-refused.md) turned off the check for repeats, such as "Upload model with huggingface_hub" on a folder.
The summary must now name the commit's one path.

**Cost.** Such a commit is sent twice if it is overtaken.

**Tests.** `TestALateCommitOfAGrownFolderUndoesNothing`, `TestAFolderThatIsCalledLikeOneFileIsStillKnownAsARepeat`.
