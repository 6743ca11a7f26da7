# A pull waited for ever on a frozen or lying peer

**Found by** a tester, which is a model. A server behind an HTTP proxy stayed at 6% after its only source froze. Another stayed at 32% beside two mock peers that held every stripe and offered nothing. The hub was well.

**Cause.** With a source that seemed to work, a server could ask the hub only for the stripes that the tracker gave it. A server that peers cannot call gets none, and liars can keep them all.

**Fix.** A server that has had no part for 45 s, and is not waiting for the hub itself, fetches any part from the hub until a peer delivers again. That needs no help from the tracker or a peer.
A shorter wait would send a whole fleet to a hub that is only slow, before the tracker has replaced a stripe's holder.

**Cost.** If the hub gives no part for 45 s, each server has two requests waiting there, where only the stripes' holders had any. **Limit.** A liar that sends one part every 40 s still slows a pull to that pace.

**Test.** `TestAServerThatIsGivenNothingTurnsToTheHub`.
