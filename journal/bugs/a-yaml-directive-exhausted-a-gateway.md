# One request with no token took a gateway past 2 GiB

A tester, which is a model, sent `/api/validate-yaml` a card of 700 kB. Its `%TAG` directive declared a prefix of 500 kB, and 30,000 values used it.
A commit of the same card did the same.

## Cause

The YAML parser copies the prefix into each tagged value. Our bound on expansion applies only to the tree that the parser returns.

## Fix

Metadata with a `%TAG` directive is refused before it is parsed. No card needs one. Looking only after `\n`, as suggested, would have missed
YAML's four other line breaks, and UTF-16, which the parser recognises by its mark. So all line breaks count, and text that is not UTF-8 is refused first.

A random search over 5,700 texts of 100 kB, made of repeated YAML tokens, found no other shape. The worst allocated 1.4 times
its reservation, garbage included.

## Cost

A card with that directive is refused.

## Test

`TestMetadataCannotDeclareAPrefixForTags` in `internal/format/modelcard`.
