# A stager that could not store looked busy

A pushed patch is not late while its stager makes progress, and any rebuilt byte counted as that. A stager that is cut from the others still rebuilds all that it is sent.
So no patch was late until bundles stopped coming, or 30 s had passed.

A tester, which was a model, cut a base's keeper from the other stagers, and sent a small bundle every 0.5 s for 20 s. The first took 22.7 s. In the last release none took over 2.5 s.

**Fix.** While a stager is recording a pack, only a recorded pack counts as its progress. None then took over 1.7 s. `TestRebuildingIsNoProgressWhileNoPackCanBeRecorded` fails without that.

A stager that is slow, but still records a pack every 1.5 s, is waited for. A gateway cannot tell it from one with a backlog.
