# A push waits for the hosts when all are slow, and not when 5% are

**Found by** a tester, which is a model. It is still open for a fleet that is slow as a whole.

**How it showed.** A backlog displaced the kept copies, every host was capped at 20 kB/s, and the push of a small edit did not end within a minute.

**Cause.** The hub must hash the whole file itself, and the hosts had the only copy of the unchanged bytes.

**The brief's case.** We dropped all caches and kept copies, and made 2 hosts of 40 bad just before a push by the stock client.

| Push | The bad hosts |
|---|---|
| An edit of 192 MiB, and the same file under a new name | 20 kB/s, 300 kB/s, stalling, 5 s late, frozen |
| An edit of a file that 750 earlier edits had fragmented | 20 kB/s, stalling, 5 s late |
| A file that the repository has in other bundles, with 2 further hosts down. With 40 hosts that led to top-ups, and with 30 to staging again | 20 kB/s, stalling, 5 s late |

Each took a few seconds, as a push with no bad host did. A later run with 2 hosts of 30 at 20 kB/s or stalling read a whole file of 96 MiB from the hosts, and its push took under 2 s. Reads go round a slow host, and a top-up writes to stagers. So we changed nothing.

**The push of 48 s** in [Checking the relay](../checking-the-relay.md) had every host at 50 kB/s. We did not have its logs, but repeated the setting. With kept copies the hosts sent nothing. Without them they sent the file's
48 MiB at the 1 MB/s that 20 such links allow, which takes about that long. So one bundle with no kept copy explains it, and that run had damaged 360 of them.

**Why it stays open.** Only a copy of the bytes near the hub avoids the wait. Saved SHA-256 states help only up to the first edit, and refusing the push would turn a slow success into a failure.

## Cost

None.

## Tests

`TestAPushWithNoKeptCopiesWaitsForNoSlowHost` in `test/e2e`. `known/push_waits_for_slow_hosts.py` still shows the open case.
