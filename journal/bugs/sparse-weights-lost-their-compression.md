# Sparse weights lost their compression

**Found by** a model, as an independent tester.

**How it showed.** Two versions with 97% zeros took 10 MB on the hosts. Once the first was purged, the second alone took 101 MB.

**Cause.** A patched bundle is rebuilt in uncompressed frames, and compaction stored it plain in those.

**Fix.** Compaction compresses each chunk of a patched bundle that thereby loses half its length, and decodes and hashes it again before it is stored.
Ordinary weights gain less and stay as they were, since every later patch would have to decode them.

**Cost.** One try at compressing each chunk, when cleanup makes a patched bundle plain.

**Left.** A new base that a stager makes during a run of `granary push` is still uncompressed. Followers are reading that bundle just then, and we have not tried changing its frames under them.

**Test.** `TestSqueezingCompressesSparseChunksAndKeepsTheOthers`. Only the tester's script has shown that compaction uses it.
