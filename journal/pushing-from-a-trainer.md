# Pushing from a trainer

The stock client sends 0.87 of a trained step, spends 5.3 CPU s/GB on it, and cannot make one commit from many ranks.
`granary push` is our own client. The figures here are single runs on four cores of a heavily loaded machine, so only the bytes are exact.

## Reading a file

Cutting, SHA-256 and placing chunks each need a file's bytes in order. Encoding does not, and has a goroutine for each block of 1 MiB. [A later entry](a-push-near-its-floor.md) has today's figures.
A bundle's body is its blocks' encodings, never joined, so a patch is only another encoding of a block.

| 256 MB in 4 files | Sent, over the size | Client's CPU s/GB | Memory |
|---|---|---|---|
| All new | 0.862 | 6.7 | 317 MiB |
| The same again | 0.00002 | 2.6 | 80 MiB |
| A step, against the last push | 0.0090 | 3.0 | 131 MiB |
| A step, against a `--base` that must be hashed | 0.0091 | 3.9 | 131 MiB |

The floor for a step is 1.6. Over 3 GB to a hub that discards everything, a profile gave 2.4: SHA-256 0.67, reading 0.37, cutting 0.37, BLAKE3 0.30, and the patch coder most of the rest.
To that hub, all new, 2 GB took 616 MiB and 12 GB took 711 MiB.

- **Resuming.** The hub finds chunks only in whole files, so the client keeps a journal of the bundles that have arrived. Their hashes alone would be smaller,
  but one chunk that is found elsewhere the second time shifts every later bundle of its file.
- **Questions about chunks.** After a step every answer is a miss, and costs its file a round trip. Never asking would store a frozen layer again.
  So a file with a base starts to ask at its first block that ends as the base does.
- **A wrong base.** Keeping each bundle's bytes until the hub has taken its patch would cost 64 MiB a request. The client reads them again in that rare case.
- **Naming a base.** Taking the SHA-256 of the head's file at the same path is free, but wrong for any older version. The client notes the hashes of what it pushed, and hashes any other base.

## One commit

The first version named the head as its parent, and tried again whenever another commit came first. That takes a further round trip, and cannot serve many ranks.
Now every push is a step of one or more parts, which `catalog/repos/parts` explains.

- A digest of the parts' bytes is not enough for the roll call. A new attempt's rank with a frozen shard would leave it unchanged, and dead ranks' confirmations would count. So it covers the senders.
- If confirming and committing were two commands, a rank that died between them would leave a step that is stuck with nobody to name.
- A withdrawal at first voided the confirmations. Only the first rank to give up could then name the silent one.
- Parts hold no references. If cleanup takes a waiting part's files, the commit is refused and the ranks send again. That needs a wait longer than the grace.
  At first they gave up after three uploads. A storm, whose grace is a second, used those up, so now they go on for 30 minutes.

- Under a name that had been committed, a rank with a frozen shard looked like a repeat, printed the old id and left, so the others timed out. Counting its old part could mix two steps.
  Ranks now say that they are uploading, and a repeat stays for them. That costs a true repeat 2 s, and cannot help a rank that starts later than that.
- A user's uncommitted steps have an allowance. Ending the oldest instead of refusing would avoid a lockout, but one command could then have to end 100,000 parts.

1,024 ranks in one process made one commit on a real cluster.

## Retention

Counting marked commits would let three pushes of an adapter expire a model. Keeping whole trees of results would keep an old model with each of them.
So each series of weights is counted by itself, and once it has N versions no older tree keeps its files.

## Moving the patch to the base

At first the gateway rebuilt each bundle and staged it plain, which is still what any failure ends in. It now forwards the patch to the base's keeper.
That restates each block against the stored base, or keeps it as it came if the previous version is that base. The first two steps of 72 MiB then sent the hosts 0.009 and 0.015
of their size before erasure coding, and no gateway staged a byte. The second step of 256 MB cost the stagers 7.6 CPU s/GB and the gateways 0.6, against a floor of 2.4.
The base is read and decoded four times: for the previous version, for coding, for the check and for SHA-256.

- **SHA-256 is a second rebuild.** One pass would need the state from the stager of the bundle before, and so would either run a file's bundles one after another, or hold 64 MiB for each
  that waits. Instead the client tells the hub how the file starts as its bundles arrive, and the usual relay hashes that meanwhile. Lending the rebuilt bytes to the relay is untried.
- **A new base is made in the foreground.** The keeper declines, and the gateway stages that bundle plain. The trainer still sends only its patch, but waits longer.
- **Packs are small.** A patch waits at most 200 ms for others of its push on the same stager.

[The hub's step](the-hubs-step.md) has since dealt with the first two.
