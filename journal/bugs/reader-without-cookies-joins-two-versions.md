# A reader with no cookies joins two versions if another opens the new one

**Open: no fix is possible on the hub.** It is what is left of [the rule for parts](parts-of-two-versions.md). The script is `test/known/clients/reader_without_cookies_joins_two_versions.py`.

Two shell scripts on one machine read with `curl` and one token. Both histories were run, and a proxy recorded each request's method, URL and headers. Apart from the repository's name they were equal.

| Request | First history | Second history |
|---|---|---|
| `HEAD` | Reader 1 | Reader 1 |
| `GET`, `bytes=0-999999` | Reader 1 | Reader 1, which wants no more |
| The file is replaced | | |
| `HEAD` | Reader 2 | Reader 2 |
| `GET`, `bytes=1000000-1999999` | Reader 1, which joins two versions | Reader 2, which is right |

Each request is a new run of `curl`, with a connection of its own, no cookies and the same URL. So nothing in an earlier answer comes back to the hub, and the last request gets one answer in both histories.
To refuse it would refuse reader 2 for good, since reader 1 never says that it has finished, and a new `HEAD` by reader 2 only leads to the same two histories again.

The reader can avoid it with `If-Range`, or a commit id.
