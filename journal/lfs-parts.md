# LFS uploads in parts

2 GB took 9 s by LFS and about 2.5 s by Xet. Most of that is the client. It hashes each file, and then sends five at a time from
Python threads, one part after another. Against a hub that drops the bytes, the same push takes 5.4 to 6.6 s.

## Joining

Completion read all the parts back, to cut, hash and SHA-256 them again, while the client waited: about 0.45 s for 250 MB on a busy machine.
Now it takes the parts' chunks as they are and cuts only the seams. A gateway that has had every part in order also has the file's
SHA-256 already. That is only a cache, tied to the parts' own sums, so parts may still go to any gateway. Joining takes 0.03 s.
With five files at once, whole pushes gained no more than their spread, since the client's other threads had used that time.

In a long run of one repeated byte the cuts never meet again, so such a run is read whole.

Joining also reserved a full bundle's memory, and a gateway with 2 GiB refused a 40 GB file for it. Seams now share bundles of 8 MiB.

## One request for each file

Medians of three in turn on a quiet machine, over the yardstick's time:

| | Parts of 64 MiB | Whole files |
|---|---|---|
| 2 GB in 8 files, first | 1.48 | 1.32 |
| 5% of the tensors changed | 1.36 | 1.14 |
| One file of 1 GB, first | 2.08 | 2.08 |
| 5% changed | 1.35 | 1.13 |

Whole files also make a quarter as many small bundles. Parts stay, because a gateway that restarts then costs the client 64 MiB and not the
whole file, and because a part can be read to its end and held while staging is full.
