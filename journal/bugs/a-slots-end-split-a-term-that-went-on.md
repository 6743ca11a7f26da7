# A slot's end closed a term that went on

**Symptom.** `granary push` sent a manifest that the hub refuses, if a slot with many new bytes ended among chunks that the hub had already, as in a partly frozen model. It was never released. A model found it by reading.

**Cause.** Ending a bundle completes the file's terms for a start. That used to happen only before a new chunk. At a slot's end the next chunk could continue the completed term, whose verification hash then covered only its later chunks.

**Fix.** A completed term never grows. The package's fake hub did not check those hashes, and now does. `TestASlotMayEndAmongChunksThatTheHubHas` fails without the fix.
