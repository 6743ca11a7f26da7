# Requests for plans, and preuploads, took memory and cores without bound

A model found all three, as an independent tester, by reading the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One request took a gateway of 1 GiB to 1,475 MiB | A tensor was charged 512 bytes, however long its name | Its text is reserved too. A held file that does not fit is left out of the match. The peak is now 277 MiB | `TestTheNamesOfHeldTensorsAreReserved` |
| Three abandoned requests kept their cores for minutes | Paths had no limit, and were compared again for each tensor | They have the limit of every path, and are compared once | `TestARequestForPlansWithALongPathIsRefused` |
| 64 threads of preuploads made another user's download take 2 s | Each started its own search of the tree | Those of one target share a search, and a user has eight at once | `TestPreuploadsStartABoundedNumberOfSearches` |

The two other readers of headers in the gateway keep their reservations, so they are sound. A bundle that joins a search under way may be compared with the step before the last, which costs only space.
