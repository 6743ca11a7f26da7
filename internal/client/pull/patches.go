package pull

import (
	"context"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/patching"
	"granary/internal/format/recipe"
)

// withPatches makes a fetcher try patches first.
func (j *job) withPatches(set *assemble.Set, next parts.Fetcher, spare int64) parts.Fetcher {
	return &patching.Fetcher{Hub: j.Hub, Plain: set, Next: next, Shared: j.Fetcher != nil, Spare: spare, Bases: j.bases, Readable: j.readable, Say: j.Say}
}

// readable returns those of the local files that the hub has, and lets this caller read.
func (j *job) readable(ctx context.Context, bases []folder.Base) (known []folder.Base, _ error) {
	outlines, err := j.askHub(ctx, recipe.Request{Local: true, Outline: true}, bases)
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
