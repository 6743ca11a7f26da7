# What each release fixed

[The changelog](../CHANGELOG.md) has the upgrade steps and changes of behaviour, and [bugs/](bugs) the causes.

## Seventh release

- Old control disks keep a file that became a patch after they were copied. A restore passes over a backup whose shards have been deleted.
- A push by `huggingface_hub` no longer commits its bytes on hosts that are down because another job of its user has committed the file first.
- An upload heals a lost file whichever client cuts its chunks. If it cuts the same ones as at first, the files that share them follow, and so do waiting downloads. Imports and mirrors fetch lost files again, and a lost file stops no undelete if some piece of it is left.
- `granary release --wait` no longer passes over a follower that exited with an error, is frozen, shares its name, has restarted empty, or reports to a gateway out of reach. It no longer fails for a preparation, a rename or a squash.
- `granary release --wait` waits for the followers of a repository that was deleted, or renamed, and made again, and for a frozen follower while gateways are being replaced.
- `granary release --wait` no longer takes two cloned servers for one. It now waits for up to 10 minutes after a follower's machine has crashed, even if that is back sooner.
- Followers of different users can follow one revision in a shared cache.
- Followers that share a cache keep what each one's server has loaded. On a full disk, releases that failed to load give way unless their files are open.
- A follower rolls back to a cached release on a disk that another program has filled, and goes on if its standard output is full.
- After a restore or lost commits, shards that had been found bad are read again, and `fsck` waits for the patches that the hub brings back.
- A follower keeps its preparation through a restart, frees old patches and withdrawn drafts, and stays within its stated memory while it serves peers. A pull of tiny files outlasts a squash.
- An index that is left from an earlier save no longer stops a follower or a forced release. macOS's `._` files do not pass for weights in a release.
- Mirrors can be duplicated and copied from, remember every revision, come back whole from an undelete, and are not charged for files that they have. A small one does not wait for a large one.
- `granary pull` takes a mirrored name with no owner, and `has_file` of `transformers` is right about one. A download can be resumed on a branch that has only been moved forward, as by an import.
- A host with a read-only disk drains after all control nodes have restarted, and a stager while hosts fail every write. `granary remove` waits up to 10 s for a draining node's last pieces.
- A bundle that was placed while the leader was cut off leaves staging although one of its hosts stays down. A host that refuses long reads no longer stops a compaction.
- A regular file such as `TABLE.BIN` clones clean on macOS and Windows, once it or `.gitattributes` has been committed at version 7.
- Compare decides large tensors after resharding, and names retyped tensors and malformed shards. Pages show hosts' errors only to operators, and forms keep their text.
- Weights that cleanup stores whole, as after the purge of a picture beside them, are recoded as patches again, and so are those of a duplicate whose original is gone. Sparse weights stay compressed.
- After a restore, `status` no longer blames hosts for pieces that they were told to delete, nor calls a staged bundle at risk that no file uses.
- The Rust client's repeat opens no second pull request.
- Small uploads no longer starve a large one, and a step stays a patch if two stagers have just died.
- An upload no longer waits for one slow, cut-off or hung stager to make its patch or check its SHA-256. A frozen gateway no longer stops placement.
- Downloads and pushes that wait for hosts no longer hold up steps that need none, and a patched file is sent as its bytes come.
- Waiting patches no longer take a stager past its `--memory`, and one job's patches no longer starve other uploads while staging is full.
- The JavaScript client uploads weights of over 64 MiB.
- A rerun of a committed `granary push` needs no room in the quota. A next step that does not fit is refused at its commit, and not before.
- A later page of a listing gets a 412 after a squash, and an upload in parts a 503 while stagers are down. A bucket's folders have a time.
- A push whose answer was lost says what the hub did. `--delete` ends on a busy branch, and every rank is told when a step is too large.
- Under `torchrun`, two attempts that share a `--step` are kept apart if their run id or port differs, or they are restarts on one machine.
- `granary push` works with a scoped token after a rename and in a reader's own pull request, and reads no folder that its patterns leave out.
- A bucket's batch that comes twice or late no longer undoes a newer change. For that, `hf buckets rm` of a recent file gets one 429 and takes a second longer. A batch whose bucket id has no owner is refused.
- The JavaScript client reads one version of a bucket's file, and the Rust client's files there have their right times. Ranges of new files get no 412 after a cleanup.
- `push_to_hub(private=True)` is refused for a public bucket.
- A short outage of S3 makes no host sick, answers in chunks are not taken for damage, and a write whose answer was lost counts towards `--capacity`.
- A file downloads even if its only hosts answer up to a minute late.
- Webhooks and sign-in give up an HTTP/2 connection that has gone silent.
- Requests for patches stay within a gateway's `--memory`, and one user's preuploads no longer slow the others.
- Comparing tensors, `granary space` and a purge tell nothing of a private base.
- An S3 host that has lost its credentials file shows as `down`. Shards that nobody can read stay out of reach in `status` after an election.
- Weights whose tensors were reordered, and which recoding had made unreadable or slow, download again.
- Cleanup no longer gives up a patched file whose shards look lost. Such a file keeps its bases on the hosts, even purged ones, until it is purged or uploaded again.
- A small file that is damaged in the catalog gets a 503, and is not served. A leader's damage spreads to no backup or new disk.
- A backup that was interrupted is kept whole if a restore could pick it. If the newest is found beyond repair, another is taken at once.
- `granary undo --as` cannot make a tag that is protected for releases.
- Uploading a lost base or intermediate heals the files that were patched against it. A lost file is saved from the gateways' caches even if it is patched, or cached as single frames.
- `status` no longer counts a lost pack or base once no file rests on it.
- Neither a large batch in a bucket nor a branch for each step exhausts the leader's memory. A new leader puts off the background work in which the last one died.
- `granary pull` sets aside a file that only `hf download` has noted, unless the hub can still give it. It keeps an old file that is open for writing until it is closed.
- Restoring one history no longer deletes shards of the other. Strays from before a restore stay until `granary control give-up`.
- A download of a newly reserved name no longer gives the upstream's cached files, and `push_to_hub` of `datasets` 5 sends no name upstream.
- Python's `requests` gets the right bytes from a slow mirror, and a resumed download no longer joins a deleted mirror's file to its successor's.

## Sixth release

- **Losses.** Control nodes built with different versions of Go could hold different catalogs. `drain` could call a node empty while an undo or a kept backup needed it.
  Adding or draining a stager hid kept copies from rescues. A push could commit on hosts that were down if a colleague had committed the same file.
  Hosts that only trickle counted as safe, as did a backup's rotten shard on a slow host. Retention could take the log of a checkpoint that it kept.
- **Wrong or old bytes.** A follower could switch to half an `hf upload`, a checkpoint that lacks a shard, or a withdrawn release. A commit that was sent again and held up could undo a newer one.
  A copy could make a resumed `upload_large_folder` leave a file out. A download with no token could use its old copy of a private model. Unbuffered reads of up to 5 MiB could get a cut file.
- **Access.** `hf auth login --agent` gave a program its approver's own token, and is now refused. A read that had waited could show what was made after its caller lost access.
  `push_to_hub(private=True)` of `datasets` 5 could land in a public dataset under a former name, or as an outsider's pull request.
- **Hangs and refusals.** A push waited for a stager whose disk hung on a read. In a crowd, HAProxy failed some stock downloads with 503.

## Fifth release

- **Commits that lacked files.** A file that had not changed was left out, and was then missing if a colleague changed it or the commit replaced its folder.
  Moving a file into a folder of its own name dropped the folder. The Rust client's `delete_patterns` deleted the files that it uploaded.
- **Commits that undid later ones,** when a client repeated one or a proxy delivered it late. So could `upload_large_folder`. Two processes or threads could both win one `parent_commit`.
- **Data that rested on dead nodes.** Uploads and staged copies were dropped in favour of pieces on nodes that were down. A host or stager whose disk had failed or hung counted as up,
  and so did pieces that gave I/O errors. A commit counted copies on stagers that were down, and hosts that had gone down since the upload.
- **Damage that went unseen.** Each election restarted the wait for listings and audits, and one slow host held up all listings. A backup's damaged shards counted as good.
  Eleven or more hosts that refused reads were never found out, and one stager's bad route had hosts called sick and files called lost.
  On very slow links, audits, repairs and rescues never ended, and with TLS a host that was still sending counted as stopped. A host that returned after being given up took long to count.
  Many hosts that stalled in the middle of a shard were never marked, and shards that nobody could read counted as safe.
  A rescue could miss the good ones among replaced shards, and one host that refused reads held up compaction.
  A bundle with under ten shards was not rebuilt from a stager's kept copy, or from the gateways' caches.
- **Backups.** A restore could pass over the newest backup, and the restored one could be deleted. Indexes of other keys stopped all backups. Dead hosts could not be drained after a restore, while silent hosts and stagers that held a file's only pieces could.
  Hosts that listed shards falsely could stop one.
- **Lost catalogs.** A passing I/O error deleted a control node's catalog. A folder of another history could win an election. A restored or replaced catalog deleted the other's staged copies,
  and a key rotation locked out its backups. A bare number for `gc-grace` ended every undo.
- **Changes of control nodes.** `control remove` could leave commits on two disks. A replaced machine that booted again kept its successor out or stood in for it, and a replacement that was not yet committed exited 0.
  An accepted loss was forgotten if the nodes restarted at once.
  `control replace` failed if all five had moved, and running nodes kept the old addresses. `control remove` could fail and take effect. A node could panic after `control skip`, or without file descriptors.
- **Full disks.** Full hosts took no backup, so deleting files never freed them. One full failure domain stopped all placement, `drain` waited for ever without room, a live stager did not drain while hosts were short, and a node on a full disk did not start.
- **Pulls and imports that destroyed files.** A pull deleted or overwrote the user's files through a link, after its folder was moved, or when they were edited meanwhile. An I/O error during its switch left neither revision.
  An import moved `main` back, or took one page of a listing for all of it.
- **Purges.** A purged file came back through an outsider's pull request or the undo of something else. A purge could take a regular file, or the earlier releases of a tag that was being moved.
  One that was refused still deleted the file from its branch. A second run of an undo reported a loss. A squash reported what other changes had freed, and nothing during an undo.
  A download that a squash or a deletion overtook got a 410, and a listing or a page a 404.
- **Retention** took the last whole checkpoint of a job that kept dying, the log of one that ended with an unchanged shard, and what a deleted branch had lately had. A pass took much of the leader's memory, and never ended beside a job that tagged often.
- **Reads that mixed two versions:** a file cut off at its old size or a stream resumed by `HfFileSystem`, ranges after a squash, a resumed download from `/raw/`, and the caches of the JavaScript and Rust clients.
  The Rust crate 0.5 could not download a file that was just replaced, and a card's images signed its viewer out.
- **Git** checked out an earlier commit with pointers or converted line ends, and a squash during `--unshallow` left a corrupt clone.
- **Access that outlasted its end.** A restore published what had been made private. A role from a group became permanent or came back, a revoked token's approval still signed a device in,
  and an earlier session outlived a sign-out. `space` told of strangers' private files, and a 413 of the owner's quota. A writer could make a protected tag answer 404.
  A second approval of a device's code brought back a revoked token. A page that had waited for memory could be made afresh for a token that had ended meanwhile.
- **Quotas.** An outsider's pull requests blocked an undelete, or used up the owner's quota. Files that had been squashed or purged out of one still counted.
- **Old or wrong bytes.** The stock client kept its old copy after a 413, a cut answer or a reload of HAProxy. The Rust client stored a refusal as the file, left files out of a snapshot,
  and kept its old copy in an outage. An empty slice gave the JavaScript client the whole file.
- **Crashes and hangs.** A small card or comment exhausted a gateway's memory. One host's odd answer stopped placement, cleanup and backups. A frozen gateway or peer stopped a pull.
  A leader or gateway that half worked, as on a route with a wrong MTU, stalled the hub. A push hung while a busy stager was cut off from the hosts. A much fragmented file took a gateway far past `--memory`. One user's slow pushes, LFS uploads or odd paths held up the others.
- **Refusals.** A writer's push failed if the only history with one of its files was given up before its commit.
  A push that reused an unreadable bundle failed again when it was run again. The JavaScript client failed when staging was full. `control backup` failed just after a start.
  Equal large files failed to upload without Xet. A reader could not open a pull request from JavaScript or Rust.
  A file of very many fragments could not be downloaded by Xet. `hf auth login` waited in vain after a lost answer, and sign-ins never finished with a slow provider.
  Pushes failed for a small file that over 1,024 private repositories had, for a bundle that took 20 minutes to arrive, for JSON's escapes in a card, and for the name `commit`.
  The Rust client could not upload over 5,000 files. Sign-in failed for a nested `--oidc-groups-claim`, and for a name with no Latin letters.
  Git could not clone an import whose source had deleted `.gitattributes` with over 1,000 large files.
- **The load balancer** used a frozen gateway for 10 s and again after a reload, failed a 0.36 push whose gateway died while completing a file, and let a crowd of downloads keep pushes out.
- A node took up a key file with a wrong character. `granary up` added a removed host again, and waited for other removed nodes. `GODEBUG=cpu.aes=off` and the tag `purego` left our AES assembly on.
- **The pages** lost words such as `<unk>` from comments and cards, and whole comments after a second Merge or an ended login.
- **Merges** dropped some lines of `.gitattributes`, and gave a 400 for a file that clashed with a folder. That is a conflict.

## Fourth release

- **Private files became public** through a former name, and when `--repo-type` was forgotten.
- **Wrong or old bytes.** `aria2c`, `curl -C -`, `wget -c` and the JavaScript client could join two versions of a file. A rollback by `granary pull` left files of the bad release.
  A card with broken YAML erased the repository's metadata.
- **Lost data.** Retention took the release that a tag had just left. A pull deleted weights after the repository's name had passed to another.
  A commit that was sent again undid a colleague's after the name had passed to a duplicate.
- **Pulls and clones that stopped.** Other files in the cache made a pull with `--include` fail. On XFS a pull could fill the disk. A byte order mark in `.gitattributes` stopped clones; any new commit mends that.
- **Misleading figures.** A stopped fleet showed as finished after its tag had moved. A squash reported too few files. A 410 called a file permanently deleted while an undo could bring it back.
- **Misleading advice.** With three control nodes down, the status suggested starting them on empty folders, which can lose commits.
  It suggested `granary control give-up` after an ordinary outage of hosts.
- **Bad input.** A URL that was given for a folder or file, as in `--dir s3://bucket/x`, was taken for a local path.

## Third release

- **Control nodes that differed.** One that was stopped, or held an election among all, while it was behind could skip changes. It kept its wrong catalog until a comparison found that.
- **Crashes.** Reading a staged bundle of over 7,561 chunks, such as thousands of small files make, crashed the node. Slow readers of a file of very many terms could exhaust a gateway's memory.
- **Leaks.** A gateway's key alone could make accounts and tokens. The pull DaemonSet and unit left weights or keys readable.
- **Wrong bytes.** A tag could make a commit id give other files. `HfFileSystem` could go on in a new version after a listing or a fork. A clone could exit 0 with pointers or converted files.
- **Old bytes.** A server that has lost access fails instead of using its old copy. A pull fails rather than leave old weights where a loader looks, or strip a cache's ref.
- **Lost commits.** A commit that clients 1.32 and 2.9 repeated could undo a later one, and `granary import` could drop one. A commit whose client had hung up could land after that client's purge.
- **Lost data.** Dying uploads and ranks, renames and logs made retention purge whole checkpoints. An undo could stop half way, or succeed on bytes that were gone.
  A pull could delete files that were not its own, and `hf cache prune` could delete a pull's. Starting from old control disks could delete the only backup with a compacted file.
- **Margin.** Hosts that deleted shards kept getting more. A shard that stagers held was not copied again when one of them died. Backups were not mended on sick hosts.
  One flipped byte could leave a new control node with a part of the catalog.
- **Failures.** Downloads timed out when all hosts were slow. A push failed if the answer to creating its branch was lost, or if its bundle's hosts were given up during it.
  A pull looped on a disk that was too small, and failed on a read-only cache. An outsider's pull requests could fill an owner's quota or use up its refs.
  An import failed after an `imported/` tag was deleted. A process could not download a commit id again for an hour after its repository was imported anew.
- **False statements.** A host that restarted during an audit was blamed for its shards. A sign-in without a list of groups removed the person's roles. The members page changed roles unasked. The audit trail recorded refused duplicates.
  A release's status lost stopped servers, and counted others twice after a rollback.

## Second release

- **Wrong bytes.** Every read is checked against what was uploaded. A download stays within one commit while its branch moves or its repository is replaced.
- **Old bytes.** Without a quorum, or with a bad token, the stock client fails instead of returning its old copy. An abandoned change cannot overtake its client's later ones.
- **Lost data.** The hub detects hosts that keep nothing, swapped folders, and two nodes with one name. It deletes a leftover shard only once hosts confirm that it is not needed.
  A purge never deletes a regular file, and uploading weakly stored data again makes it durable.
- **Recovery.** Every file of a kept backup can be restored, also after a drain or after founding the cluster again. A restore or `--accept-loss` keeps what lost commits wrote,
  and a restored folder no longer overrides intact control disks.
- **Clocks.** Nodes go by the median of the control nodes' clocks, so two wrong ones no longer end backups or tokens early. `status` and a new alert name a node whose clock is off.
- **Stalls.** Uploads no longer hang on a dead stager, host or gateway. A control node survives a full disk, a purge succeeds on a busy branch, and repair starts sooner and no longer starves audits.
- **Security.** One user cannot exhaust a gateway's memory, stall the catalog or disturb other users' logins and caches. Revoking a token stops a change that is still being sent.
  Logs hold no signed URLs, and errors do not reveal who else has the same data. The operator's commands no longer send their token after a redirect to another server.
- The hub works behind a proxy at a path such as `/hub`, and with the Rust client's `whoami`.
