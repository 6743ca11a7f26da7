# A pull published a cached file that was written while it ran

**Found by** a tester, which is a model. A digit of `config.json` was changed while a follower fetched new weights. It reported success, and never restored the file.

**Cause.** The size and time that stood for "checked" were taken after the fetch, and not when the file was hashed.

**Fix.** They are taken before the hash. A file that differs from them when it is published is hashed again, and the pull starts again if it is wrong.
Failing on any difference was rejected, since `hf download` may replace a blob by the same bytes.

**Test.** `TestABlobThatIsWrittenDuringAPullIsNotPublished`.

**Cost.** A blob that changes during a pull is hashed twice.
