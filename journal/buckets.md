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
- **A replaced file is held for a time.** A download lists hashes and fetches them later. Keeping a file only until the next cleanup pass could give it no time at all. A held file costs no quota, or overwriting would need twice the room. Holds end before a bucket is published or changes owner, since its new readers were never meant to see those files.
- **A hash is looked up only within one repository,** so knowing one gives nothing.
- **A bucket has no rows in `largefiles`,** so an owner's rule of retention cannot take its files.
- **The previous version is a ring of the last 4,096 large files.** Finding it by path fails when each step has a new folder, and by a scan grows with the bucket. A trained step of 24 MiB reached the hosts as 1.9% of its size when it overwrote the last, 3.0% in a new folder, 3.9% after the last was deleted, and 4.1% in a new bucket. Those were steps 1 to 4 of one chain.
- **Reads by ranges follow the rules of a branch.** One time of last deletion for the whole bucket would have been less code, but would refuse plain use. The price that is left: a process that loads a path, overwrites it and loads it again is refused once.

## Wrong guesses

- The client's docstring says that a listing is not recursive by default. Its own tests show that the server's default is recursive.
- Unit tests passed while gateways were not permitted to send the new commands. Only a real cluster showed it.
- The benchmark first uploaded a million different files. On a busy machine 500 tiny files went up in a second, so it now repeats contents.

## Left undone

- The client announces no files and claims no SHA-256, so two nodes hash each file after its last bundle has come.
- The leader's recoding of history walks commits, so it does not rebase a bucket's patches.
- `Table.EraseRepo` begins each step at the first key, over what earlier steps deleted. With 200,000 files a step grew from 32 to 46 ms, on a busy machine.
- The storms did not catch a planted bug in nine minutes: the end of a hold took a file that its bucket had again. Their reader is also the uploader, who can read a file that is no longer committed, which may be why. The unit test of random batches does catch it. The bug that is planted now skips a batch's deletions.
- The feed of events.
