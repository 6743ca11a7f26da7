# A copy of a large file to `README.md` skipped the card's checks

**Found by** a tester, which is a model.

**How it showed.** `hf cp` put bad YAML into the root `README.md`. A good card gave the model no metadata. Such a copy to `.gitattributes` stopped clones.

**Cause.** Only the preupload knew which paths must be regular, and a copy makes none.

**Fix.** The commit applies the same rule, except in an import.

**Cost.** Such a copy is refused, and the message says to download the file and upload it. The hub could have read the file and made it regular, but that is more code than so rare a case deserves.

**Test.** `TestALargeFileCannotBeCopiedToWhereOneMustBeRegular`. `TestClonesThatAreRefusedForOtherReasons` now makes its large `.gitattributes` as an import does.
