# `granary up` waited for ever for a removed stager after a key rotation

**Found by** a tester, which is a model.

**Cause.** A rotation writes no key for a removed node, so it could not register again. `up` knew that a node may have been removed only for hosts.

**Fix.** `up` notes each stager and gateway that has been in the cluster, as it does hosts, and waits for none that has left it.
A second tester, also a model, then got a removed gateway's address as the endpoint. It is now the first gateway that is left.

**Cost.** None.

**Test.** `TestNoRemovedNodeIsWaitedFor` covers the rule. The tester's script, which failed before, showed the fix on a cluster.

**Left.** Without a rotation, `up` starts a removed stager or gateway, which registers again. `test/known/catalog/up_brings_back_a_removed_node.py` shows it.
No fix was tried. `up` would have to read the catalog before it starts them, so a new leader would find them all absent. It also could not tell a removed one from one that a restored catalog lacks.
