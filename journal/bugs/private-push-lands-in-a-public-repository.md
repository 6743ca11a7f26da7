# A private push landed in a public repository (partly open)

**Found by** a tester, which is a model.

**How it showed.** Two ways, each with exit 0 and rows that an outsider could read.

1. `push_to_hub(private=True)` of `datasets` went to a name that was a public dataset.
2. `hf upload` without `--repo-type` went to a name that was a private dataset and also a public model.

**Cause of the first.** The library calls `repo_info`, and passes `private` on only to the `create_repo` that follows a 404. We had argued that no fix exists, since
its requests are the same with and without `private=True`. That holds only while the hub answers that the repository exists.

**Fix of the first.** The hub answers that call with 404, if the dataset is public and the caller can write to it. The library then calls
`create_repo(private=..., exist_ok=True)`, which gets a 400 for `private=True` and a 409 otherwise, as every other client's does. Three things in the source of `datasets` 5.2 allow this.

- Its pushes send `datasets/5.2.0` as their user agent. Its loads add `pyarrow/`, and `HfFileSystem` names no library.
- It goes on under the name in the answer to `create_repo`, even from a 409.
- Names are the same in any case. The push calls `repo_info` again before it commits, with the same agent and path. The hub gave it the name in the opposite case, and so knows that call.

A cookie could have marked the later call. But the library repeats that call after a conflict, so the cookie would have to last, and would then let the process's next push through.

A push that began on a private dataset has the plain name, so it now fails if the dataset is made public before that second call.

**What is left of the first.** These still land, because a 404 would break the push or has not been shown to be safe:

- releases of `datasets` other than 5.x;
- a pull request by somebody who cannot write, whose `create_repo` gets a 403 and falls back to the same `repo_info`;
- a push to a former name, which `create_repo` would take for a new repository.

**The second has no fix.** In the source of `hf upload`, a missing `--repo-type` becomes `model` before any request, so every request equals that of an intended
upload to the public model. Nothing that the hub answers makes the client say more. It could only refuse all uploads to such a model, or forbid a public
model beside a private dataset of its name, which is the usual way to release a model without its data. With `--private`, that upload is refused.

## Cost

One more request for each push of `datasets` 5 to a public dataset. A program that pushes with `private=True` to a public dataset now fails.
A program that calls `repo_info` with that library's name as its own would be told that a public dataset which it can write to is missing.

## Tests

`TestAPushOfDatasetsMustSayWhetherItWantsAPrivateRepository`, and `test/extra/rows.py` with the real library. Datasets, dictionaries and iterables were also pushed by hand,
to branches, as pull requests and in 60 shards. `test/known/known/private_push_lands_in_a_public_repository.py` shows the second way.

## Checked again with the real clients

**The wrong `--repo-type` has no fix.** `hf upload` of 2.9 was recorded through a proxy, once with the flag forgotten and once with `--repo-type model`, each beside a private dataset of the model's name.
The four requests of each had the same methods, URLs, headers and bodies, but for names, ids and the values of cookies.

**The rest of `datasets` was tried and not fixed.** A build gave the 404 in the three cases that `datasets` 5.2 can show. Each was then tried with an ordinary push, without `private=True`, which lands on the unchanged hub.

| Push | With the 404 |
|---|---|
| To a former name | Exited 0, but made a new repository of that name. The dataset did not get the rows |
| To `42/2027` | Raised `RepositoryNotFoundError`, and the dataset did not get the rows |
| An outsider's pull request | Raised `HfHubHTTPError` |

The change was not kept. Releases of `datasets` other than 5 were not tried.

## A third attempt

**Former names and outsiders' pull requests are fixed.** The attempt above changed only the 404, and it was the `create_repo` after it that went wrong. That call has the library's user agent too.
It now gets the 409, or for `private=True` the 400, for any dataset that its name leads to and its caller can read. This starts at version 6, since an older gateway would make a new repository.
With `datasets` 5.2, an ordinary push of each kind landed, and a private one was refused. A push to a public dataset that is renamed meanwhile now fails, and works when it is run again.

The rest was weighed under the rule that a refusal which a rerun clears is better than a wrong answer, unless it refuses plain use with default settings.

| Still lands | Why |
|---|---|
| The wrong `--repo-type` | Its requests are those of a plain `hf upload` to the public model, so even one refusal is a refusal of plain use |
| `datasets` 4 | In the source of 4.8.5, the push makes its `HfApi` with no library name. Its `repo_info` is then anybody's, and a 404 would hide public datasets from all |
| An owner and a name with no letter | The hub has no second spelling by which to know the later `repo_info`, and refusing both stops every plain push. A cookie could mark that call, but one that a failed push leaves would let the process's next push through. That would narrow the case, and was not built |
