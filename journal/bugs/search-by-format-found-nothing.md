# A search by format found nothing

An independent tester, which is a model, called `list_models(filter="safetensors")`, and got an empty list although such a model was there.

## Cause

The public Hub derives some tags from a repository's files. Granary has only those of its card.

## Fix

A search by such a tag that finds nothing gets a 501. Cards may list these tags themselves, and refusing every such search would have broken the programs that rely on that.

## Cost

The tags are a fixed list. A search by an architecture, such as `llama`, still gives an empty list, and one that some cards answer still lacks the other repositories.

## Test

`TestASearchByADerivedTagIsAnsweredFromCardsOrRefused` in `internal/gateway/hub`.
