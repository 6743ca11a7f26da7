# A check of object storage left its object

**Found by** `TestPromisesHoldWithHostsInObjectStorage`, which ended with one byte left on a host: the object `check`.

**Cause.** A host in object storage checks that it can write by putting that object and deleting it. If it is killed in between, the object stays until the next check, which is up to an hour away.
The storm had killed the object store and then every node. The host's log was gone, so we did not see that this was the order.

**Fix.** A host that sees the object in a listing checks again at once. It lists its folder whenever it starts. `TestAHostRemovesWhatItsInterruptedCheckLeft` does not end without that. The storm is unchanged.
