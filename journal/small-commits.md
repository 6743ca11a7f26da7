# A small commit while staging is full

`bench full` commits 10 kB with the stock client while eight users keep staging full. These are single runs on a loaded machine, and include starting Python.

| | Idle hub | Full, to its own repository | Full, to a repository that is receiving a checkpoint |
|---|---|---|---|
| The third release | 0.8 s | 16 s | 58 s |
| Now, the slowest of five | 1.0 s | 0.9 s | 0.9 s |

It waited in three places, and with no host taking anything it waited for ever.

- **The line.** Its tag was the last one served plus 10 kB. Users who wait together have equal tags, so all of theirs came first.
- **The token** was held while the gateway had no memory for a full bundle, or while any bundle for that repository was stuck. Now only a client that is sending a bundle is held.
- **Memory.** Large bundles could take all of it. Buffers of up to 512 KiB may now go 16 MiB beyond the budget.

| Rule for the line | Why not |
|---|---|
| Small bundles always go first | A stream of them takes all the room that comes free |
| They may pass a large bundle by its own size | One user's stream uses that up for everybody |
| Advance the clock by each flow's share, as ideal fair queueing does | The front bundle can be overdue, and then the small one still waits for it |
| An idle lane starts 16 MiB early, and must earn that back | Chosen. It is the room that large bundles leave free anyway |

The requests' own memory was not on the path: this commit's requests are too small to reserve any, or find it in a pool that waiting bundles do not use.
