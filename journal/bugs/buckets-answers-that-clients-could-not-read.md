# Two answers about buckets made the stock client raise

A model found both, as an independent tester, by running the client's own tests.

`bucket_info("runs")` asks for the list of an owner's buckets, got an empty one, and raised `TypeError`. An owner that does not exist now gets a 404, for callers who may look up accounts. The others still get the list, or they could probe for names.
`TestOnlyAnOwnerThatExistsHasAListOfBuckets` shows it.

Folders had no time, so `HfFileSystem.modified` raised. A folder's newest file would take a scan to find, so it has the time of the bucket's last change, which is never too early. `TestAFolderIsNoOlderThanItsFiles` shows it.
