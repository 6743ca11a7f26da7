# `get_safetensors_metadata` was refused on a model with many long headers

**Found by** a tester, which is a model, by reading the code of [the rule for parts](parts-of-two-versions.md).

**How it showed.** On 160 shards with headers of over 100 kB, pushed over an earlier version, each of 8 new processes got a 412.

**Cause.** A long header takes two requests. Between them other threads overwrote both cookies of the shard, so the second looked like a block from a worker that had listed nothing.

**Fix.** If a file's cookies may have been overwritten, and it has not changed since the process first saw the revision, a range from byte 8 is served.

## Cost

A forked worker that has read enough files to fill the cookies, and then reads on in an inherited file at exactly byte 8, is served too.

## Tests

`TestALongHeaderIsServedAfterOtherFilesHaveTakenItsCookies` in `internal/gateway/pinning`.
