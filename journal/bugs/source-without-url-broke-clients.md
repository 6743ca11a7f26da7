# A card's source with a name and no URL broke downloads and listings

**Found by** a tester, which is a model, in [an earlier fix](cards-and-configs-break-clients.md).

**How it showed.** After such a card was committed without validation, `snapshot_download` raised `ValueError` in all three Python clients. So did `list_models(cardData=True)`, for everybody who could see the repository.

**Cause.** Validation refused that source, but a commit left out only those that are no mapping. The client passes over neither.

**Fix.** Both now go by one rule.

## Cost

None. A card that is stored already keeps the source until it is committed again.

## Tests

Two more cases in `TestASourceThatIsNoMappingNeverReachesAClient`.
