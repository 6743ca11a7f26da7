# A step from before the upgrade was committed again

A model found this, as an independent tester. A step was committed at version 6, and retention took its weights after the upgrade. Its ranks were run again, exited 0, and took the branch back.

Version 7 knows a committed step by a table that the upgrade does not fill. A step's own rows now go into that table at the moment when it would forget its commit: when a part opens it afresh, or when it expires.
Filling the table at the upgrade would have put unbounded work into one command. `TestAStepFromBeforeTheUpgradeIsNotCommittedAgain` fails without the fix.

A step that had expired before the upgrade, 25 hours after its last part, left nothing to know it by. Running it again commits it once more.
