# Hosts or a stager that failed most calls sent the lead round the control nodes

**Found by** a tester, which is a model, in [an earlier fix](leader-cut-from-one-role.md).

**How it showed.** With every host failing 95% of all calls, the lead was handed over three times within 90 s. One of three stagers that failed or stalled 70% of its
calls moved it too. No request failed, but each move starts the leader's chores afresh.

**Cause.** A comparison of reach rested on one probe of each node. A leader lost three in a row by chance, since any of four nodes could win each.

**Fix.** The three rounds now hold 13 comparisons. The leader is judged by its best in them, and every other node by its worst.

Asking only that the same heir wins each comparison was rejected. A leader that no gateway reaches would then have stayed while a stager was flaky.

## Cost

Twelve more comparisons, and only after one has gone against the leader. They run six at a time, so handing over takes no longer. A leader that gets
through to a role now and then keeps the lead.

## Tests

`TestNodesThatFailCallsAtRandomNeitherMoveTheLeadNorHoldIt` in `internal/control`.
