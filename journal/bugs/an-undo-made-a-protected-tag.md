# `granary undo --as` made a tag that is protected for releases

A model found this, as an independent tester. Undoing any tag's deletion under the name `prod` put that tag at half a checkpoint, which `granary release` refuses.

`undoRef` looked at protections only for a ref that exists. It now makes the same check as creating a tag.
`TestOnlyAnAdminsReleaseSetsATagThatIsProtectedForReleases` tries it.
