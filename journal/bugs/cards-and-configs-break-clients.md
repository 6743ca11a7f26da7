# A card or a configuration file broke the stock client, or was refused though the client reads it

**Found by** testers, which are models.

| How it showed | Cause | Fix |
|---|---|---|
| A card with `\/` or a surrogate pair in double quotes was refused, and its upload with it | Python's YAML reads these escapes of JSON, and our parser does not | `modelcard/escapes.go` hides them from the parser, and decodes them where it found double quotes |
| After a card with an empty `source:` in its `model-index`, every download by 0.36 failed | The client passes over a bad index only if it raises `KeyError` or `TypeError`. A source that is no mapping raises `AttributeError` | Validation refuses it. A commit leaves it out of what lookups return, since not every client validates |
| One user's `config.json` broke `list_models(fetch_config=True)` for everybody | Values went into the listing unchecked: not UTF-8, or nested 9,999 deep | Such a file is malformed: 422 by itself, and left out of listings. So is one with a number too long for Python |
| A card whose `---` never closes had no metadata, and nobody said so | The client, too, takes it all for Markdown | Validation returns a warning, which the client prints. A refusal would be wrong, since `---` is also a rule in Markdown |

Replacing the escapes in the whole text would have been shorter, but changes a regular expression in a plain or block scalar.

## Cost

None measurable. A card with such a source that is stored already keeps it until the card is committed again.

## Tests

`TestEscapesOfJSONAreReadOnlyInDoubleQuotes`, `TestASourceThatIsNoMappingNeverReachesAClient`, `TestAConfigThatAClientCannotDecodeIsLeftOutOfListings` and `TestACardThatNeverClosesGetsAWarning`.
