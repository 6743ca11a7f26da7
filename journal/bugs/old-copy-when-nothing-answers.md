# The stock client exits 0 with its old copy when nothing answers

**Open: no fix is possible on the hub when nothing answers. For a caller who cannot read the repository, a fix was tried and not kept.**
[An earlier page](../stale-downloads.md) has the answers that make the client fail. The script is `test/known/clients/old_copy_when_nothing_answers.py`.

**Nothing answers.** 2.9, 1.32 and 0.36 each downloaded a file, which was then replaced. Each was run again with `HF_ENDPOINT` at a port where nothing listened. All three exited 0 with the old file.
No request reached a hub, so no answer can change that. The hub could only keep the earlier download from being cached, and loading offline needs that same cache.

**The caller cannot read the repository.** A download of a private file with another user's token exited 0 with the old copy. A build then gave every such caller the refusal of one who has lately lost access,
and that download failed, as it should. But a missing repository must get the same answer as a hidden one. So `hf_hub_download` and `snapshot_download` of a name that never existed raised `RevisionNotFoundError`
in place of `RepositoryNotFoundError`, with 2.9 and 0.36. That breaks every program that catches the latter, for instance to start from scratch. The change was not kept.

**A library catches every error.** It then reads the cache whatever the hub has answered. This was not run again.
