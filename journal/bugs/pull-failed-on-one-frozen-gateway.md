# One frozen gateway failed a pull without a retry

**Found by** a tester, which is a model. Pulls whose first request reached it exited 1 after 75 s, though the other gateway was well.

**Cause.** A silent try lasts 75 s, and the patience of 30 s was counted from its start.

**Fix.** Patience is counted from the first failure, so every request is tried at least twice.

**Cost.** A hub that is wholly silent is given up on after 150 s, not 75.

**Test.** `TestATryThatOutlastsThePatienceIsRepeated`.
