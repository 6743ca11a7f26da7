# Mirroring an upstream hub

Once `HF_ENDPOINT` named this hub, `from_pretrained("gpt2")` was a 404, so one process could not use both a lab's models and public ones.
No speed was measured, and the public Hub was never called: the tests' upstream is a second cluster, behind a server that redirects names with no owner, and downloads to another address.

## Where a copy lives

| Option | Verdict |
|---|---|
| Pass reads through, and cache the bytes | Not built. A cache forgets, and a revision must stay whole while the upstream is down. |
| A local account for each upstream owner | Not built. An account would no longer mean that a name is ours, which is the rule that keeps private names from going upstream. |
| A new kind of repository | Not built. It would need its own quota, rights, cleanup and commit path, and a gateway's key would gain the right to write. |
| **Ordinary repositories of one service account** | Built. The quota, the check of every SHA-256, deduplication and deletion exist already. The importer fills them through the gateway's own routes, over a pipe. |

The catalog adds one row for each mirror: who is importing, what each branch was when it was last checked, and when it was last read.
Answers carry the upstream's commit id, since clients pin it and name their cache by it.

## Which names go upstream

Only those whose owner has no account. Accounts are never deleted or renamed, so this also covers every name that was ever local, with no list of former names.
Asking the upstream whenever a repository is missing would have let a stranger's `lab/model` stand in for one that was deleted, moved or mistyped.
A restore can lose an account that was made after the backup, and nothing then remembers it. The manual says what to do.

The hub has no token for the upstream. With one, everybody here could read what one person had been granted, and a redirect would have something to leak.
Redirects are followed only to the upstream and to the operator's `--upstream-cdn`, since an upstream must not choose what a gateway calls.

## The first download

The stock client gives a HEAD 10 s, and a model can take an hour.

| Option | Verdict |
|---|---|
| Answer from the upstream's listing at once, and stream the file as it arrives | Not built. Bytes would be served before they were checked, and every route would need a second form. |
| Answer 503 until it is there | Not built. Clients give up after a few tries. |
| **Hold the request, and send an interim answer every 4 s** | Built. Timeouts count silence. |

Clients differ. Before 1.0 the stock client uses `http.client`, which skips only the status 100, and in recent Pythons only 100 of them. It gets 90, and then a redirect to the same address. For a listing it follows 30 of those, so it waits for three hours at most.
Node takes an unasked 100 for an error, so all others get 102.

In one trial the upstream held back the weights for 450 s, while `hf download` of three releases waited at two gateways. The importing gateway gave up on the silent upstream after 376 s, and its clients failed with that reason.
The other took over. Its six clients, behind an HAProxy with a server timeout of 7 s, had their answers after 455 s.

The price is that the first reader waits for the whole revision, even for its `config.json`, and for every format of weights that it has.

## One fetch

Within a gateway, requests share a fetch, which outlives them. Between gateways, a lease of 30 s in the catalog says who imports, and the importer's work branch lets the next go on if that one dies.
In `TestACrowdGetsAPublicModelByOneSlowFetch`, six clients of three releases wait at two gateways while the upstream is silent for 32 s. The weights are fetched exactly once, and not again for a second name or a tag.

## With the upstream down

A revision that is not here was at first a 502. `granary pull --local-dir` of a mirrored tag then hung, since it asks whether a branch has that name, and retries a 502 for minutes.
It is now a 424, after 10 s of the hub's own retries, and the pull goes on without that answer. A 404 would have said that a revision does not exist, which the hub cannot know.

## What a second reading found

| Mistake | Fix |
|---|---|
| Anybody could open a pull request on a copy, as on any public repository, and ask for its commit under the upstream's name. | Others' writes are refused, and only the account's own commits are served. |
| The mirror's lookups came before a request's clock started. With a slow leader, a HEAD's waits could add up to more than the 10 s after which a client uses its old copy. | The clock starts in front of the mirror. |
| If the lookup of an owner failed, a write to a local repository could get a final 403. | It gets the lookup's 503. |
| A client before 1.0 is stopped after 20 redirects of a HEAD, which would have ended its wait for a two-hour import. | Those of an import are not counted. |
| During an upgrade, the upstream was asked and an empty copy made before the first new command was refused. | The version is checked first. |

## What faults on a running cluster found

| Mistake | Fix |
|---|---|
| A restore makes every repository private, and its owner's new ones too. Every mirror was then a 404, and a read imported into the private copy, which `republish` therefore would leave private. | A copy is created public. A private one is refused with the reason, and nothing is imported into it. Publishing it unasked would have overruled whoever had hidden it. |
| The audit page offered to undo an import's move of `main`. The model was then served with no files, and since the upstream's commit had not changed, no refresh mended it. | The undo is refused. Stock clients are served the recorded commit, and a branch that is elsewhere counts as stale. |
| A gateway that froze, lost its turn and woke gave its readers a final 424, although the model was there by then. | A failure for want of the turn is a 503. The lease was 15 s, which 11 s without a leader could end, and is now 30 s. |
| A refusal carried `X-Granary-Mirror-Checked`, so a caller with no token could tell which models a lab uses, and when. | Access is checked before the mirror is looked up. |
| The shipped HAProxy did not take `/gpt2/resolve/...` for a lookup, and with no gateway answered 503, after which a client uses its old copy. | Its patterns accept a name with no owner. |

Behind that HAProxy, with a path prefix, `granary pull` and six stock clients of three releases waited out an upstream that was silent for 170 s.

## Three wrong answers that were left

| Mistake | Fix | What lost |
|---|---|---|
| A read noted its use in the background. So a copy that was due could be deleted between the mirror's lookup and the route's, and the reader was told that the model does not exist. | A copy that has been unused for `--mirror-unused` is renewed before it is served. Deletion begins an eighth of that time later, or an hour at most, so every other read has that long. | Turning the 404 into a retry. The download's next request may name the copy's own commit, which a new import does not bring back. |
| `list_repo_commits` gave the imports as the model's history, so its first id was one that no other hub knows. | It gets a 501, as the list of refs does. `granary pull` needs the order of the imports, and asks for them by name. | Passing the request on. It would be the only read that fails with the upstream down. |
| The audit page and `granary undo list` still offered each import's changes, whose undo is refused. | They list only the deletion of a mirror. | |

## Left out

`granary pull --follow` reports the copy's commit id, and not the upstream's.
Old revisions of a mirror that is still read stay until an operator deletes it. Its dates, and each file's last commit, are those of its imports. A mirror lists no refs, because a partial list would be a wrong answer.
