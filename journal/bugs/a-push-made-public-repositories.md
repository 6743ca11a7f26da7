# A push made public repositories, and ignored the profile

**Found by** independent testers, which are models.

**How it showed.** `granary push` created a repository that every user could read, and had no flag to say otherwise. With `HF_PROFILE` set, it committed as another user than `hf upload` did.

**Cause.** It asked for the owner's default visibility. It looked for a token only in `HF_TOKEN` and the active login, and the operating commands read `HF_TOKEN` by themselves.

**Fix.** It asks for a private repository, or with `--public` for a public one. Every command gets its token from `hubcall.UsersToken`. As in client 2.10, a profile comes before `HF_TOKEN`,
and an unknown profile gives a warning and no token.

**A wrong guess.** I took asking for a private repository to be the whole fix. The hub answers that with a 400 if a public one exists, so every push to a public repository failed.
The push now goes on after that one refusal. A second request would have cost each such push a round trip, and an earlier hub would ignore a new field.

**Tests.** `TestTheTokenIsFoundAsTheStockClientFindsIt` and, in `test/e2e`, `TestARepositoryThatAPushCreatesIsPrivateUnlessItIsToBePublic`.
