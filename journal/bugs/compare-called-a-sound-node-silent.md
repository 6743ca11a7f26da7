# `control compare` called a sound node silent

A model found this, as an independent tester, beside a backup. It came with this round's check of the whole catalog, which goes on as soon as a quorum agrees.
A late node then hashed several ranges at once, and kept only the digest that ended last, which could replace the one that the leader was waiting for.

The leader waits for one round at a time. So each order now has its own place for its result, and ends the hashing for earlier ones. That also bounds a late node's work.
`TestAnEarlierDigestThatEndsLaterDoesNotReplaceTheNewest` shows it.
