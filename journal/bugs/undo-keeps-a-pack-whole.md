# An undo kept other files' deleted patches for ever

It was never released.

Purging one of the files in a patched bundle retires its chunks, and cleanup then expects that bundle's patch to be replaced. An undo left the chunks retired, and
no pass looked again at a bundle that was wanted whole. If the pack's other patches were purged later, cleanup took the whole pack to be on its way out, and never compacted it.

A pass now also visits every patched bundle that has retired chunks, and so ends the retirement. `TestAnUndoDoesNotKeepTheOtherPatchesOfAPack` fails without that.
