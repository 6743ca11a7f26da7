# With `--anonymous-read`, a job with no token used its old copy of a private model

**Found by** a model that read the changes in `huggingface_hub` 2.10, which goes on without a token if it may not read the token's file.

**Cause.** A caller with no token got `RepoNotFound`, after which the client returns what it has cached. That was kept for programs which catch the error.

**Fix.** A download with no token is ended as on a hub that needs one, whether the repository is private or missing. Doing so only for private ones would show which names exist.
This replaces the special refusal for repositories that had been public lately.

**Cost.** An anonymous download of a mistyped name raises `RevisionNotFoundError` with the hub's reason. `repo_exists` and `model_info` answer as before, except 0.36's when it names a revision.

**Test.** `TestWithAnonymousReadsAHiddenRepositoryIsNotFoundAndNoOldCopyIsUsed`, with the three Python clients.
