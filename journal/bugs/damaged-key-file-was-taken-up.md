# A node took up a key file with one wrong character

**Found by** a tester, which is a model.

**How it showed.** With a wrong signing key, a gateway's Xet tokens failed at the other gateways, while `key check` exited 0. A host went down, and a control node left the group.

**Cause.** Only names and lengths were checked.

**Fix.** A key file has a checksum of all but the field `controls`. Earlier releases ignore it.

**Left.** A file that an earlier release wrote has none until it is written again, as in a rotation.

**Cost.** None.

**Test.** `TestOneWrongCharacterNeverGivesAnotherKey`, and the tester's script on a cluster.
