# The Raft library

## Problem

The catalog needs Raft with three things that stock setups lack: a restarted node must count for
nothing until it has caught up ([coming-back.md](coming-back.md)), a read must never share a
confirmation that began before it, and the state is tens of GB.

## Options

Only the second was built, so there are no numbers for the first. The choice rests on their APIs.

| Option | For | Against |
|---|---|---|
| hashicorp/raft | Brings its own loop, transport and snapshot store. | Changes one member at a time. Swapping a restarted node's id means passing through six voters or four. |
| go.etcd.io/raft/v3 | Joint consensus swaps ids in one step. It does no I/O, so we can filter any message, and start an instance from any membership. | The loop, transport, storage and snapshots are ours to write. |

We took etcd's, v3.7.0.

## What reading its source changed

- **ReadIndex** numbers requests, and a heartbeat acknowledges only those made before it was sent. So it
  shares no earlier confirmation. But each request broadcasts a round of heartbeats, so we keep one in
  flight and collect later callers for the next. Every ordinary heartbeat repeats the open question, so
  no retry is needed.
- **A group of one** answers ReadIndex at once, even before it has committed in its term. We serve
  nothing until the term's first entry is applied.
- **A refused membership change** returns no error. It becomes an empty entry, and the proposer has to notice.
- **A change with no parts** means "leave the joint configuration". Changing only an address needs a dummy part.
- **Membership takes effect when applied,** which is safe only if a node never forgets its commit index.
  Ids that never restart make that true for free, and the vote need not be stored either.
- **A heartbeat's commit index is trusted.** A follower whose log shrank panics on it. This ruled out keeping ids across restarts.
- **A snapshot is ignored** unless the receiver is in its membership.

## Around the library

- Log writes and applies run on their own goroutines (`AsyncStorageWrites`), and heartbeats have their
  own connection. A slow sync or a large command then costs no election.
- The election timeout is a lazy 1 to 2 s. After 250 ms of silence a follower asks the leader directly.
  If the connection is refused, or a new process answers, the seats campaign 100 ms apart. First
  measurement, five tries each on a machine with a load average of 75: killed leader 377 to 732 ms,
  frozen leader 1,159 to 1,405 ms.
- Log and state share one Pebble store, so a crash leaves a prefix of both and only the log is synced.
- Snapshots stream keys and values from a Pebble snapshot, and the receiver writes tables and swaps them in with
  `IngestAndExcise`. The first plan was a checkpoint and a file copy. It was dropped unmeasured: it
  copies rotten blocks to healthy nodes unchecked, and needs the open store to be swapped.

## Wrong guesses

- *Pebble checks everything it reads.* It takes a bad MANIFEST record for the end of the file. With one
  byte flipped there, a store of 50 writes opened without error and held 35: the first 15, then a hole,
  then later ones. That happened for 209 of 900 flips. Now each write replaces a stamp, and a hole leaves two.
- *Pebble syncs the folders that it creates.* It does, but we had created the parent. The first
  power-cut test lost the whole store.
- Pebble exits the process if a write to its log fails. So a full disk has to be seen coming.
