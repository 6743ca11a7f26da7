# A given-up folder of the first release won an election

**Found by** a tester, which is a model.

**How it showed.** A cluster accepted a loss under the first release, and was upgraded. At a power cut one machine booted with the folder that had been given up, which had the higher
term. It led, and overwrote the other four.

**Cause.** A catalog at version 1 records no gaps, so it stated no lineage, and its terms were near the others'. It passed for the newest log of [the same history](a-folder-of-another-history-wins.md).

**Fix.** Every catalog states its version and its last number. Both only rise, so one that is ahead in either, and not in the log, is of another history. If one of two histories
is at version 1, the one with the higher version, or else the higher number, must have a quorum. An accepted loss skipped numbers in the first release too, so this also holds
at the upgrade's first start, when all five are at version 1.

Giving version 1 an ordinary lineage with no gaps was rejected. The rise to version 2 records earlier gaps afterwards, so a folder that is only behind would look forked.

Two catalogs at version 1 of which one is ahead in both the log and the numbers still cannot be told apart. The first release recorded nothing more. That takes two clusters
founded apart, or a given-up folder that is behind, which cannot win.

**Tests.** The cases with X in `TestRollCallAmongTwoHistories`.

## Cost

Two more fields in a report.
