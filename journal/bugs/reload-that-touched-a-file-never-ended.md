# A reload that touched a pulled file never ended

**Found by** a model, as an independent tester.

**How it showed.** `--exec` ran `touch` or `sed -i` on `config.json`, and then loaded. It was killed and started again every 2 s, and the hub showed the server at work for ever.

**Cause.** The follower took the change for damage, and a pull that mends damage stops the reload and starts another.

**Fix.** It looks for damage only once the reload has ended. If mending replaces no file, no byte was wrong, and the reload's outcome stands. Otherwise it reloads again, since the server may have read the wrong bytes.
After the third change in a row that comes within a minute of a reload, it restores the files and reports a failure.

**Cost.** A file that is damaged during a reload is mended only after it. A script that edits a pulled file runs three times, and fails the release.

**Test.** `TestAReloadThatChangesAPulledFileComesToAnEnd` in `test/e2e`.
