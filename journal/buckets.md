# Buckets

Trainers have begun to save checkpoints with `hf sync` and `hf://buckets/` paths, which got a 404. A bucket has to keep the five promises, with no commit to hang them on.

## A third kind of repository

| Option | Why not |
|---|---|
| A repository whose history is squashed after each batch | A batch would rewrite a git tree, whose size grows with the folder. Git also forbids `.git`, and a file and a folder of one name, which a bucket allows |
| A store of its own | Names, roles, tokens, quotas, trash, audit, file records and backups would all be written twice |

So a bucket is a repository with a flat table of paths ("Serve buckets"). The routes for git could then be reached with a bucket's id. They are stopped in two places rather than in each: `repos.OpenAs` and `revisions.Resolve` refuse a bucket, and what serves all kinds must say so.

## Decisions

- **A batch is all or nothing.** The protocol allows a list of failures, but the client would then go on to delete the old checkpoint.
- **A replaced file is held for a time.** A download lists hashes and fetches them later. Keeping a file only until the next cleanup pass could give it no time at all. A held file costs no quota, or overwriting would need twice the room. So each cleanup pass ends an owner's oldest holds until the rest fit within the quota. The step that publishes a bucket or changes its owner also ends its holds, with one write, since the new readers were never meant to see those files. At first separate commands did that beforehand: a file deleted in between got out, and a refused move ended holds for nothing.
- **A hash is looked up only within one repository,** so knowing one gives nothing.
- **A bucket has no rows in `largefiles`,** so an owner's rule of retention cannot take its files.
- **The previous version is a ring of the last 4,096 large files.** Finding it by path fails when each step has a new folder, and by a scan grows with the bucket. A trained step of 24 MiB reached the hosts as 1.9% of its size when it overwrote the last, 3.0% in a new folder, 3.9% after the last was deleted, and 4.1% in a new bucket. Those were steps 1 to 4 of one chain.
- **Reads by ranges follow the rules of a branch.** One time of last deletion for the whole bucket would have been less code, but would refuse plain use. The price that is left: a process that loads a path, overwrites it and loads it again is refused once.

## Wrong guesses

- The client's docstring says that a listing is not recursive by default. Its own tests show that the server's default is recursive.
- Unit tests passed while gateways were not permitted to send the new commands. Only a real cluster showed it.
- The benchmark first uploaded a million different files. On a busy machine 500 tiny files went up in a second, so it now repeats contents.

## Speed

These are single runs, with the cluster and the client on four cores of a busy machine, and all files in memory. They are a guide and no more.

`bench bucket --distinct 10000`, with 3 control nodes and 30 hosts. Medians of nine, in ms:

| Paths | A batch of 1,000 | A batch of one | A page of 5,000 | A folder of 1,000 |
|---|---|---|---|---|
| 10,000 | 98 | 5.7 | 56 | 14 |
| 100,000 | 98 | 5.4 | 44 | 10 |
| 1,000,000 | 97 | 6.1 | 48 | 11 |

An earlier run's batch had gone from 95 to 201 ms between the last two sizes. Nothing was changed to mend that, and its cause is not known.

**`hf sync` misses its goal of 1.1 times `hf upload`.** With `bench sync --hosts 30 --size 512MB --files 4`, a first version took 1.21 times as long, a trained step 1.10, and a few changed tensors 1.40. A second run, on hosts with no delay, gave 1.27 for the first version and 1.21 for tensors.

The client claims no SHA-256, so two nodes hash each file, and the second has to fetch all of it. For 512 MiB of new bytes the check read 0.5 to 0.6 GB from other nodes, against 0.3 MB after `hf upload`, and took 1.3 and 2.4 s against 0.4 and 0.9. The client also announces no files, so nothing is hashed early.

| Option | Why not |
|---|---|
| Trust one node | Bad memory would give the file a wrong SHA-256 for good, and every copy and later upload of it too |
| Answer first and hash afterwards | A file's record is kept under its SHA-256 |
| Keep the states that two nodes agreed on, and guess early as for a repository | Not built. It helps only edits in place, and not a first version or a trained step |

## Left undone

- The storms did not catch a planted bug in nine minutes: the end of a hold took a file that its bucket had again. Their reader is also the uploader, who can read a file that is no longer committed, which may be why. Three unit tests catch it, and an end-to-end test downloads held files as another user. The bug that is planted now skips a batch's deletions.
- Without a quota, only time bounds what is held. A bound in proportion to the bucket would break the download of a checkpoint that has just been deleted, and save 6 hours of the eight days for which its bytes stay anyway.
- A million files that all differ have not been timed.
- The feed of events.
