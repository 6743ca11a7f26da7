# A replica that differed

**The cause is not known.** In soak 12002 on `6f8c345`, the leader's comparison found that control-0 held another catalog than the other four. The node
discarded it and caught up, as it is meant to, and no client got a wrong answer. But it had been a voter for 10 s, and could have led.

## What came before

| Seconds before | Control-0 |
|---|---|
| 18 | Was restarted, and led for half a second |
| 16 | Started from a copy of its folder that was 80 s old, and caught up from the log |
| 12 | Started after up to 20 of its files each had a byte flipped, and reported no damage |
| 10 | Took part in an election among all five |

Control-1 was rolled back at the same time, and agreed with the others. The discarded files are deleted once a node has caught up, so they could not be read.

## What was tried

| Guess | Test | Result |
|---|---|---|
| A flipped byte left a state that never existed | 8,000 damaged copies of small stores, after one to three starts | **One did.** See below |
| The same, with overwrites, deletions, reused logs and copies of a running store | 12,000 more, after that fix | None did |
| Rolling back and then damaging a node does it | That sequence 566 times under load on `290c78c`, each followed by `control compare` | None differed |
| A new command is not deterministic | Searching the changed catalog code for loops over maps, clocks and chance | None found. A loop over two keys would give just this split of four to one, so it stays a suspect |

## The fault that was found

Each write replaces a marker, so a hole in the writes leaves two. A hole at the very start leaves one, and was caught only because the key with
the store's version was missing too. Raising the version writes that key again. So a young store whose first table was dropped, and whose version had risen since, opened with only its later writes.
The first write now has a key of its own, and each raise records that it was there.

That is probably not what happened to control-0, whose version had risen before its folder was copied.

## Next

Keep the files of a replica that was outvoted, and have the fault harness print the keys in which it differs. The table will say whether a command or the disk is at fault.
