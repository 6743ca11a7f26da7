# Behind HAProxy, `hf sync` waited for minutes on a frozen gateway

**Found by** a model, as an independent tester.

**Cause.** The supplied file closes only the requests of pushes, and knew no bucket's route. A bucket's route for a write token has no revision, and so no final slash.

**Fix.** That route, and a bucket's description and listing, count as a push's. The sync then ended well, 25 s after the freeze. `TestHAProxyEndsTheRequestsOfASyncOnAFrozenGateway` shows it.

**Cost.** Listings for downloads take from the share that pushes have in a crowd, and fail after 31 s on a frozen gateway where they used to hang.
