# Two gateways that each lacked one role both stayed ready

**Found by** a tester, which is a model.

**How it showed.** One gateway reached no hosts and the other no stagers. The second kept taking pushes, which hung, although the first could store them.

**Cause.** A gateway stepped aside only for one that was better in every way, and then from all its work.

**Fix.** Such gateways step aside in part (`Member.Covers`). The one with the stagers takes the clients, and the one with the hosts owns the whole cache. On a cluster, pushes by Xet and LFS
and downloads of old and new files then took 1 to 2 s each through HAProxy.

Having the one without stagers step aside in full was rejected, since nobody could then have read from the hosts.

## Cost

A field in the roster. While this lasts, a bundle that is only staged is asked of the gateway that cannot read it, so a download can wait until it is placed. Before, that held for half of the pages.

**Tests.** `TestGatewaysThatEachLackARoleShareTheWorkUntilOneIsWhole` and, in `test/e2e`, `TestGatewaysThatEachLackARoleShareTheWork`.
One row of `TestAGatewayStepsAsideOnlyForABetterOne` expected the old behaviour, and was changed.
