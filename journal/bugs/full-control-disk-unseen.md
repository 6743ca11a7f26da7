# Control nodes with full disks said that they were ready

**Found by** a tester, which is a model.

**How it showed.** Three full disks stopped every change, while `/readyz` gave 200 and `granary_control_voting` was 1 on all five, so no alert fired.

**Cause.** A node counted as voting once it had caught up, whatever became of its disk.

**Fix.** It does not while its disk is full, which `/readyz`, the metric and so `GranaryControlNodeOut` all follow. A rolling restart stops at such a node, which is the only cost.

**Test.** `TestFullDiskIsAnError`.
