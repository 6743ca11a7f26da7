# A rescue missed the strays that would have rebuilt a bundle

**Found by** a model, from the code. It is past the promise of 20 hosts.

**How it showed.** In a test with real stores, ten slots each had one good stray and three damaged ones. The bundle stayed lost. It was not tried on a cluster.

**Cause.** Each of a rescue's three reads took one stray for each slot at random, and a read fails as soon as it cannot get ten shards.

**Fix.** After the first read has failed, the rescue checks each stray that has a rival, and keeps the good ones. A slot with no good one keeps all, since each may have good blocks.

**Later.** Among strays that authenticate and are wrong, the choice was still at random. The search for ten right shards now reads up to 90 strays too. It tries up to 1,024 choices for the ten slots
with the most rivals, and then the likely sets of each attempt. This too was shown only with real stores, and not on a cluster.

## Cost

The leader reads those strays whole, once in each rescue whose first read fails.

## Tests

`TestRescueFindsTheGoodStrayInEachSlot` and `TestRescueFindsTheRightStrayBesideAWrongOneInEachSlot`.
