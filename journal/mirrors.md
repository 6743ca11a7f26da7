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

Clients differ. Before 1.0 the stock client uses `http.client`, which skips only the status 100, and in recent Pythons only 100 of them. It gets 90, and then a 503, which it retries.
Node takes an unasked 100 for an error, so all others get 102.

The price is that the first reader waits for the whole revision, even for its `config.json`, and for every format of weights that it has.

## One fetch

Within a gateway, requests share a fetch, which outlives them. Between gateways, a lease of 15 s in the catalog says who imports, and the importer's work branch lets the next go on if that one dies.
In `TestACrowdGetsAPublicModelByOneSlowFetch`, six clients of three releases wait at two gateways while the upstream is silent for 15 s. The weights are fetched exactly once, and not again for a second name or a tag.

## With the upstream down

A revision that is not here was at first a 502. `granary pull --local-dir` of a mirrored tag then hung, since it asks whether a branch has that name, and retries a 502 for minutes.
It is now a 424, after 10 s of the hub's own retries, and the pull goes on without that answer. A 404 would have said that a revision does not exist, which the hub cannot know.

## Left out

Old revisions of a mirror that is still read stay until an operator deletes it. A mirror lists no refs, because a partial list would be a wrong answer.
