# `hf sync` kept old weights after an upload by the Rust client

**Found by** a model, as an independent tester. The crate sends a file's time in seconds, and the API takes milliseconds. The file was dated 1970, so a sync skipped it beside an older one of its size.

**Fix.** From that client, a time before 1973 is taken for seconds. So a release that sends milliseconds still works. `TestTheRustClientsTimesAreInSeconds` shows it.
