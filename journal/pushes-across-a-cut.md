# A push whose bundle stops counting

## Problem

When most hosts have been cut off for `--host-lost-after`, their shards stop counting at one moment. A push that had been told of a bundle
before that moment, and sent its manifest after it, was told to run the command again. An upgrade test pushed in a loop across that moment, and
had been loosened to allow one refusal. With the manifest held back by a proxy, all three stock clients failed every time.

## Options

| Option | Verdict |
|---|---|
| Answer with a retryable error | The client sends the same manifest again. No answer makes it send a bundle that it has left out. |
| Stop offering a bundle some time before it stops counting | A client's own cache remembers bundles for 21 days, and asks nobody. |
| **Stage the bundle again from the cache, and refuse only if it cannot be read** | Built. A commit already did so for a bundle that was lost after its manifest. |

A client that sent the bundle had the same failure, since the hub dropped the bytes of a bundle that still counted. They went into the cache. Since pushes no longer fill that, they go to the bundle's keeper.

## What is left

If neither a cache nor a kept copy has the whole bundle, and the client has left it out, the hub has no way to its bytes. The first version of the test met this by
accident: its second user could read the public repository, and so was told of the bundle. That push is still refused, after the read has timed out, and the next one sends the bytes.
While the shards still count, the refusal is a retryable one, and running the command again helps only once the hosts are back or given up.
