# A busy writer takes a follower's reserve

**Found by** a model, as an independent tester.

**How it showed.** A program had filled the cache's disk and went on logging. A rollback to a cached release failed, and so did later tries.

**Cause.** The follower frees its reserve when it plans the switch, before it checks the files and asks the hub. The writer takes the room meanwhile.

**Still open.** No fix was tried, for lack of time, and the manual now names the limit. Freeing the reserve later would only shorten the race. Ending it takes files that are allocated beforehand and renamed into place, which changes every write of a switch.
