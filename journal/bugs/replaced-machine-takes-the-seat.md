# A replaced control machine kept its successor from catching up

**Found by** a tester, which is a model.

**How it showed.** A machine that had been replaced under its name booted again. It and its successor took the seat from each other about once a second, which
aborted every transfer of the catalog.

**Cause.** The leader seated whoever asked under a member's name.

**Fix.** It first asks the seat's address for its Raft id, and seats only that. Refusing only on a different answer was rejected: the old machine would win whenever
its successor was slow to answer.

**Cost.** One more call for each rejoin.

**Test.** `TestAReplacedMachineDoesNotTakeItsSuccessorsSeat`.
