# Webhooks

A lab wants a commit, tag or release to start an evaluation. An event must not be lost or overtaken when the leader changes, and no commit may wait for a receiver.

## Where events come from

| Option | Verdict |
|---|---|
| The gateway calls once its command has succeeded | It can die in between, and three gateways have no common order |
| The leader follows the audit trail | An entry is prose, without the old and new commit, and a busy user's ring overwrites it |
| The leader compares refs with what it last sent | No queue to bound, but two quick commits become one event, and it reads every ref |
| Each command queues its own event | Eight files change refs, and the next would forget to |
| **After any command, look at the ref rows that it wrote** | Chosen. One rule covers commits, merges, squashes, releases and undo, and a refused command queues nothing |

The rule costs a command that changes a ref three more reads, of the repository and of two rows that usually do not exist. Other commands read nothing.

## Delivery

One request at a time for each hook, and one command to note each answer. That gives order with no lease: a deposed leader can only repeat an event, never send a later one early.
Noting answers in batches would save commands, but the public Hub allows a hook 1,000 events a day, so nobody's receiver expects more than this gives.

A full queue drops its oldest event, since an evaluation wants the newest commit. Refusing the commit would let a dead receiver stop training. A 4xx is tried again like a 5xx: a wrong secret is the usual cause, and is mended by `webhook add`.

An event's number was at first its place in the hook's queue, so that a gap showed a dropped event. But a restored backup sets that count back, and a receiver that ignores repeats would then have ignored new commits. The number now comes from the catalog's counter of ids, which a restore moves forward. Dropped events show only in `webhook list` and `status`.

## What the client's source showed

`WebhookPayloadRepo` has a field `head_sha`, while the Hub's manual says `headSha`. We send what the manual says, so that field is `None`, and a receiver should use `updatedRefs`. The model knows no buckets, so they send nothing.
