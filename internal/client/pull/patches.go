package pull

import (
	"context"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/patching"
	"granary/internal/format/recipe"
)

// withPatches returns a fetcher that first fetches patches through next, and then whatever is still missing.
func (try *pullTry) withPatches(set *assemble.Set, next parts.Fetcher, spare int64) parts.Fetcher {
	return &patching.Fetcher{Hub: try.Hub, Plain: set, Next: next, Shared: try.Fetcher != nil, Spare: spare, Bases: try.bases, Readable: try.readable, Say: try.Say}
}

// readable returns those of the local files that the hub has, and lets this caller read.
func (try *pullTry) readable(ctx context.Context, bases []folder.Base) (known []folder.Base, _ error) {
	outlines, err := try.fetchRecipes(ctx, recipe.Request{Local: true, Outline: true}, bases)
	if err != nil {
		return nil, err
	}
	for i, outline := range outlines {
		if len(outline.Bundles) > 0 {
			known = append(known, bases[i])
		}
	}
	return known, nil
}
