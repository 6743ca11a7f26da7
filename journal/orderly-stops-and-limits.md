# Checking orderly stops, and input at the limits

Two bugs had passed every storm: [a stopped replica skipped entries](a-replica-that-differed.md), and a valid bundle with the most chunks crashed its readers.
Each showed a kind of check that had never been made. A model that wrote none of the product then made each one.

## Orderly stops

The driver sends SIGTERM to nodes of every role while they start, catch up, receive a snapshot, place, repair, clean up, back up, drain or rotate keys.
Stock and raw clients push and pull meanwhile. It checks their record against the five promises, and ends by destroying 2 control nodes, 2 stagers and 20 hosts.

| Code | Runs | Faults | Pushes saved | Downloads | Result |
|---|---|---|---|---|---|
| `bc833ee` | 2 | | | | Replicas differed within 16 s |
| After that fix | 4 | 5,100 | 138,799 | 35,814 | No promise broken. A host that restarted during an audit was called sick |
| `c8bec75`, reshaped and fixed | 3, on VMs | 3,700 | 76,100 | 20,700 | Nothing |

The host was blamed because it was up when the audit's *report* arrived. Now it must have answered every probe since the job began, from one start, and one more afterwards.
Comparing its count of starts would not do: the leader may not have seen the restart yet, and a host can be away without restarting. The price is that a host which
needs over 2 s for that last probe is not blamed.

It did not cover upgrades, partitions, clocks, full disks, TLS, access rules, `granary pull` or git. Nobody planted a wrong byte to test its checker.

## Input at the limits

23 extreme shapes of bundles, files and paths went through staging, placement, every client, repair, compaction and a restore. No node crashed, and no byte was wrong.

| Found | Done |
|---|---|
| 150 slow readers of a file of 800,000 terms took a 1 GiB gateway to 1.9 GiB, since each copied the list | Fixed. The cache of 32 lists is still bounded by count and not by bytes |
| A 1 GiB gateway accepts that file, and answers its Xet download with a 503 for ever | It is a 413 now, and a stated limit. The file is still accepted |
| The stock client's 10,000 paths were one more than Go's limit for a form | Fixed |
| A file in exactly 65,536 bundles, a merge of over 25,000 paths, and a long message for a pull request are refused | The manual says so now |
| A clone is refused for 1,000 large files under a path of 768 bytes, by the budget for matching the hub's own rule | Left. A budget 32 times larger would let any writer use as much more time |
| A clone is refused for 5,000 large files with no extension beside 5,000 JSON files | Left: the limit on exceptions is stated |
| A clone makes three queries for each folder, in turn: 10,000 folders took 17 s. `granary warm` makes calls for each term | Left |

A file of 1 TiB was still being hashed after 15 minutes, and was given up.
