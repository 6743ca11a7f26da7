# A frozen gateway stopped everybody's placement

**Found by** an independent tester, which is a model.

**Cause.** A stager read a bundle from a gateway with no deadline, while it held the memory of its jobs.

**Fix.** Every method of `rpc` gives up a caller that sends or takes nothing for 20 s. It breaks the connection, since a caller would take a refusal as final.

**Test.** `TestACalleeWaitsForASlowCallerButNotForAFrozenOne`. In the tester's script the bundle was placed after 15 s, where it had not been after 100 s.

**Cost.** None that was measured.

**Left.** Downloads of pieces and the legs of SHA-256 checks are no methods of `rpc`, and have no such deadline. They hold none of the jobs' memory.
