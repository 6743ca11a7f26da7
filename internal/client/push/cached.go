package push

// This file looks for a base in the Hugging Face cache, which has the model that a fine-tune started from, or the step that a
// new trainer has resumed from.

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull/folder"
	"granary/internal/format/recipe"
)

// cachedPerPushed bounds the bytes of the cache that are compared with each byte of a push.
const cachedPerPushed = 4

// cachedBases lists the likeliest of the cached files that the hub has and lets this user read: those with the size of a pushed
// one, and then the newest.
func (p *Pusher) cachedBases(ctx context.Context, pushing []*file) (bases []*file) {
	sizes, room := map[int64]bool{}, cachedPerPushed*sizeOf(pushing)
	for _, f := range pushing {
		sizes[f.size()] = true
	}
	blobs := slices.DeleteFunc(folder.CacheBases(p.CacheDir, ""), func(b folder.Base) bool {
		return !hubapi.IsHash(b.ETag) || b.Size < leastPatched || b.Size > room
	})
	slices.SortFunc(blobs, func(a, b folder.Base) int {
		if sizes[a.Size] == sizes[b.Size] {
			return b.Modified.Compare(a.Modified)
		} else if sizes[a.Size] {
			return -1
		}
		return 1
	})
	blobs = blobs[:min(len(blobs), recipe.MaxAsked)]
	if len(blobs) == 0 {
		return nil
	}
	ask := recipe.Request{Local: true, Outline: true}
	for _, b := range blobs {
		ask.Files = append(ask.Files, b.ETag)
	}
	ctx, cancel := context.WithTimeout(ctx, hubcall.Brief)
	defer cancel()
	outlines, err := p.Hub.Recipes(ctx, ask)
	if err != nil {
		return nil // The push goes on without.
	}
	for i, name := range folder.Names(blobs, "") {
		f := &file{path: name, local: blobs[i].Path, sha256: blobs[i].ETag}
		if len(outlines[i].Bundles) > 0 && room > 0 && unix.Stat(f.local, &f.listed) == nil {
			bases, room = append(bases, f), room-f.size()
		}
	}
	return bases
}
