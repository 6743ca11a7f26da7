# Ranged reads that have lost their cookies

`HfFileSystem` read 1 MiB of a file, the file was replaced, and it read the rest from the new version with no error. That happened
in a forked child and after a failed connection, and with 0.36 in another thread. Each starts with an empty cookie jar.

In the source of 2.9, 1.32 and 0.36, each block is a GET of a URL that is built anew from the repository, the revision as the user gave it,
and the path. Nothing from the listing is in the URL or the headers, no redirect is remembered, and the connection goes with the jar.
So the next read of an open file and the first read of a new one are the same request, and any rule that refuses one refuses the other.

| Option | Result |
|---|---|
| Refuse every part to a caller with no cookie | Never mixes, but no forked worker can read anything. Not built |
| Remember reads in the gateway | Lost in the restart that causes the fault, and unknown to other gateways. Not built |
| Remember reads in the catalog | Refuses less, but a dataset of 100,000 files costs as many commands, and reads come to depend on writes. Not built |
| Refuse any file that is younger than some age | Workers fail on a dataset that was just created. Not built |
| Refuse a file that has just replaced another, unless a cookie shows a listing since | Chosen. All three clients get 412 in all three cases, and still read new and unchanged files |

The age is 15 minutes, which is a judgement. A reader that is at work meets the refusal within seconds, and the client's retries last
about 23 s. A longer time would guard only files that lie open and idle, and would keep new workers from a corrected file for as long.

History shows whether a commit replaced a file. It does not show a tag that was made again or a repository in another's place, so
the catalog notes those in a table of hashed names, which needs no cleanup.

## hf_xet 1.2

It asks for reconstructions with no `/v1`. We added the route, and killed a download of 300 MB while its first request was held. The next
run of 0.36 sent one HEAD, asked for no bytes, and exited 0 with the wrong file: the later parts had been written first, so the
length was right. No answer can prevent that once the download has begun, so that release stays refused.
