# A private push landed in a public dataset whose name was typed in the other case (partly open)

**Found by** a tester, which is a model, in [an earlier fix](private-push-lands-in-a-public-repository.md).

**How it showed.** `MIT/MNIST` was public. `push_to_hub("mit/mnist", private=True)` of `datasets` 5.2 exited 0, and an outsider could read the rows. So it went with the name `42/2027`.

**Cause.** The hub knows a push's second `repo_info` by the name that it gave the push, which had every letter in the opposite case. A first call with that spelling passed for the second, so the push never said what it wanted.

**Fix.** The hub changes the case of every other letter, and gives `mIt/MnIsT`. A user who types just that is still not asked.

**What is left.** If neither the owner nor the name has a letter, there is only one spelling. `test/known/known/private_push_lands_in_a_public_repository.py` shows that with `digits`.

**Cost.** None.

**Test.** `TestAPushOfDatasetsMustSayWhetherItWantsAPrivateRepository`.
