# A card showed the wrong image, or lost its own

**Found by** a tester, which is a model.

**How it showed.** A model's card had the address of `plot.png` in the dataset of the same name, and showed the model's own `plot.png` in its place.
An address of its own file with the name in another case showed nothing.

**Cause.** The check that [keeps other repositories' images out](card-shows-a-foreign-image.md) looked for the exact name anywhere in the path.

**Fix.** It ignores the name's case, and requires `/datasets` before the name if and only if the repository is a dataset.

## Cost

None.

## Tests

`TestADocumentShowsOnlyImagesOfItsOwnRepository` and `TestADatasetDoesNotTakeAModelsImageForItsOwn`.
