# Compare misnamed what had happened to tensors

An independent tester, which is a model, found these in Chromium. Each fix was looked at there too. The tests are in `internal/gateway/web/compare_test.go`.

| How it showed | Cause | Fix |
|---|---|---|
| Tensors of several MB were undecided after resharding, or a change to their last rows | The chunks at a tensor's ends also hold its neighbours | Those chunks are read, for undecided tensors of 100 kB or more. The browser test's frozen tensor of 8 MB is therefore expected as unchanged, and no longer as undecided |
| A tensor with another dtype was "reshaped" | One verdict stood for both | It is "retyped". The older test that expected "reshaped" now expects that, and a new one covers shapes |
| A shard that was cut short was called too large, and its tensors removed | A malformed file was passed over in silence | The page says that it is malformed, and calls no tensor of its set added or removed |
| With 21 hosts down, any user saw a host's name and address | Pages showed the text of any error | An error that was not written for users goes to the log, and only operators see it |
| A file's page gave its bundle's patch size as its own | The wording | It says that the figure includes the bundle's other files |

## Cost

A comparison may now read up to 32 MiB of each version, for up to 3 s. What it cannot read by then stays undecided.
The API's errors are unchanged, so a failed download can still name a host.
