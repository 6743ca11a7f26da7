# A push needed the right to create its repository

A model found this, as an independent tester. A scoped token after a rename, and a reader in their own pull request, got 403 where `hf upload` commits.

The push stopped if it could not create the repository, and the routes for parts were closed to readers. It now goes on after a 403, as the stock client does.
The routes leave it to the catalog, which checks each command as it does any commit. `TestAReaderPushesOnlyToTheirOwnPullRequest` fails without the fix.

`TestAPushUsesANameOnlyOnceItIsTheRepositorys` ended its push by answering the creation with 403, and now answers 400. It still allows no other request before that answer.
Somebody who may write to a moved repository, and may not create one under its former name, now reaches it by that name, as with `hf upload`.
