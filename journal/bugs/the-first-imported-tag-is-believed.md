# The first `imported/` tag of an id is believed (open)

Known since imports were built. A writer can tag any commit as `imported/ID` before the real import, and a download by that id then gives the writer's files.
`test/known/catalog/first_imported_tag_is_believed.py` shows it. A later import of that commit fails and says so, and other owners are not affected.

The hub cannot tell such a request from an importer's: both come from a writer, and carry only the id and a commit. These ways were worked through, and none was built.

| Way | Problem |
|---|---|
| Only admins may make such tags | The tag is still only a claim, and writers could no longer import |
| The hub asks the source | It may call only addresses that an operator gave it, and has no token for a private source |
| The importer sends the source's commit object, whose hash is the id and which names the tree | This is a real proof. But the Hub's API does not give the object, so the importer would need git's protocol. The copy's tree would have to equal the source's to the byte, though the catalog keeps no file modes. No tag that exists has a proof, so those ids would stop answering or stay unproven |

So a fix exists, but it is a new kind of import, which could not be tried against the public Hub here. Getting it wrong would refuse every import.
