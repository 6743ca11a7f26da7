# A follower serves its site

## The problem

A site's stock clients each took every step whole over its link. The best cache in front of them still carried one whole copy, which a tester (a model) measured at 360 times the patch.
A follower at the site has the files for the price of the patch. The question was how it can hand them out without ever answering in the hub's place.

## Who decides

| Option | Why not |
|---|---|
| The follower answers lookups from its listing, and caches tokens' rights | Its answers are older than the hub's, and access is written twice |
| It sends a HEAD for each GET | The hub answers them differently on purpose: the HEAD of a purged file succeeds, and only a GET is checked for mixing two versions |
| It sends the GET, and hangs up after the headers | Each wastes a window of bytes and a connection, and makes the hub read the file |
| **It sends the GET with `Granary-Omit`** | **Chosen.** The hub runs the same code to its last line, and then names the SHA-256 and the range in place of sending them |

So the follower parses no range or condition and knows no user. The package is never given its token. If it has waited over a second for the file, it asks the hub again.

The hub builds URLs from `Host`, also inside JSON. Passing on the client's `Host` breaks a load balancer that routes by name, so the follower gives its address in a header of its own.

## Xet

With a Xet hash the client asks for compressed chunks of bundles, which the follower does not have. It could invent bundles over its files, but a reconstruction's hashes would then be false, and nothing promises that clients will never check them.
So it removes the hashes of the files that it has or expects, from listings and HEADs. The price is that a file over 50 GB, which the client fetches only by Xet, still crosses the link for each client.

## Waiting

The stock client gives a GET 10 s. Redirects to the same URL buy only 20 turns. Interim answers restart its timer, but 0.36 skips only `100 Continue`, and Node takes that one for an error. So only the stock client gets them, every 4 s.

A client can hear of a commit before the follower does. For a commit that it does not know, the follower therefore asks for its own head before it passes a download on.
A commit that it skips, because steps come faster than it pulls, comes from the hub.

## Damage

The first design compared the file's CRC at the end of a download, and broke the connection. But the stock client then resumes, keeps the bad bytes and hashes nothing.
So a file's first reader has it read once, which confirms the CRC from the pull and notes one for every 256 KiB. Each block is checked before it is sent. That rules out `sendfile`, as TLS does anyway.

## nginx

`--serve` does not replace a cache wholly, since it holds one repository. The recipe lacked `proxy_cache_lock`, and left the access check to the reader.
Four cold clients of a 96 MiB file, through Debian's nginx 1.22 and a link of 25 MB/s, took 3.3 copies in 20 s without the lock, and 1.00 in 8.6 s with it. A cached URL answered 404 once its repository was private, and 401 once its user was disabled.

## Figures

`bench sites --stock N --away 40ms --link 125MB`, two steps each, with the hub, the follower and all clients on four cores of a busy machine. The link's bytes include every lookup's headers.
The seconds run from the commit to the last client's exit, and through a follower they mostly measure those four cores. No quiet machine was timed.

| Clients | Checkpoint | Patch | Endpoint | Crossed the link, over the patch | Seconds |
|---|---|---|---|---|---|
| 16 | 128 MB in 4 files | 0.76 MB | the hub | 2,680 | 20.3, 20.9 |
| 16 | the same | 0.76 MB | a follower | 1.25 | 9.9, 10.0 |
| 16 | 256 MB in 16 files | 2.3 MB | a follower | 1.28 | 15.5, 17.6 |
| 4 | 768 MB in 16 files | 6.9 MB | a follower | 1.03 | 7.6, 7.6 |

Those runs sent through `bulksend`, as a gateway does. That was a wrong guess: in four steps each, it took the follower 1.7 to 2.1 CPU s for each GB over TLS, and plain writes 1.2 to 1.5. It now uses those.

The rest is the hub's answers, about 2.4 kB for each client and file. So a patch under 80 kB a file misses the goal of 1.5 with 16 clients, and a large one comes close to 1.
