# Hosts in object storage

Most storage that is cheap to rent speaks S3, and a host needed a disk. Nothing here is timed: the options were judged by their requests and their failures.

| Option | Verdict |
|---|---|
| The disk's store on a file system that imitates S3 | Its rename would be a copy, and each probe would be a paid request |
| Buffer each shard, and retry it when throttled | The sender would see a fast host that then hangs, and each PUT would hold up to 7 MB |
| **A second store behind the same routes, which streams** | A slow provider looks like a slow host, so a spare takes over. Listings, digests and stamps share their code with the disk's |

- **A sender that gives up** after its last byte must leave no shard. The store holds the last bytes back until the body has ended cleanly.
- **Conditional writes** are not offered by every service, so a HEAD asks whether the name is taken.
- **Nothing locks a prefix.** A host writes its stamp and then lists the others, so of two that start together at least one gives way.
- **A HEAD cannot tell a missing bucket from a missing key.** A missing stamp therefore leads to a listing, which can. Only then is a shard called absent.
- **Order.** A service that lists keys out of order would make pages skip shards, so that is an error.

The tests use the Versity gateway, since it checks signatures and keeps each object as a file, which the tests can empty, swap and damage as they do a host's folder.

## The storm

One storm puts 20 of 40 hosts behind one S3 server, and kills and throttles that server, swaps prefixes and loses shards. It passed in 331 s, with 19 faults and 1,414 commits.

Its first form failed before the checker ran: it restarted a host while the server was dead. A host whose storage is unreachable at the start exits, as one without its disk does,
and leaves the retry to its service manager, which the harness lacks. So each outage now ends before the next fault, and restarting hosts gave way to losing shards.
A second reader checked that change. No promise was at stake, and both the systemd unit and `granary node hosts` do retry. Nothing tested that, so an end-to-end test now starts the latter during an outage.

## What is left

No rented service was tried, and no storm restarts a host during an outage of its storage. An older copy that is put back under a running host has the same stamp, so only the next listing or read shows what it lacks.
