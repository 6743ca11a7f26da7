# A bundle that took over 20 minutes to arrive was refused

**Found by** a model that read the code.

**How it showed.** In a test: a body that arrived slowly was refused with "staging has had no room", although staging was empty. A full bundle needs 56 kB/s to arrive in time, while the hub allows links of about 4 kB/s.

**Cause.** One timer covered the wait for memory, the body and the wait for room.

**Fix.** The timer stops while the body is read, also when it is read only to be discarded.

**Left.** Trying it with the stock client at 47 kB/s showed that it gives a bundle up after 5 minutes by itself, unless `HF_XET_CLIENT_READ_TIMEOUT` is raised.

## Cost

A very slow client keeps its buffer, and its room on three stagers, for as long as it keeps sending. [Its share of buffers](one-user-took-all-upload-buffers.md) bounds that.

## Tests

`TestASlowBodyDoesNotUseUpTheWait`, `TestTheWaitsBeforeAndAfterABodyAddUp`.
