package pull

import (
	"cmp"
	"context"
	"os"
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/format/recipe"
	"granary/internal/parallel"
)

// mostAsked bounds the local files that the hub is asked about.
const mostAsked = 4096

// offerBases tells the set of the local files that it may copy from. A file's recipe comes from the
// pull that wrote it, or else from the hub. A file that has neither is cut into chunks here, if it is
// probably an earlier version.
func (j *job) offerBases(ctx context.Context, set *assemble.Set) error {
	if len(set.Wanted()) == 0 {
		return nil
	}
	var ask, unknown []folder.Base
	for _, b := range j.bases() {
		r, known := j.recipes[b.ETag]
		if !known {
			// A kept recipe may be out of date: if the hub has lost the file since, later uploads put the
			// same chunks in other bundles. So ask again about a near file that seems to share nothing.
			r, known = keptRecipe(b)
			known = known && (set.Needs(r) || !b.Near || len(r.Bundles) == 0 || len(ask) == mostAsked)
		}
		switch {
		case known:
			set.Offer(b.Path, r)
		case b.Size < folder.LeastBase:
		case hubapi.IsHash(b.ETag) && len(ask) < mostAsked:
			ask = append(ask, b)
		default:
			unknown = append(unknown, b)
		}
	}

	outlines, err := j.askHub(ctx, recipe.Request{Local: true, Outline: true}, ask)
	if err != nil {
		return err
	}
	var useful []folder.Base
	for i, outline := range outlines {
		if set.Needs(outline) {
			useful = append(useful, ask[i])
		} else if len(outline.Bundles) == 0 {
			unknown = append(unknown, ask[i])
		}
	}
	recipes, err := j.askHub(ctx, recipe.Request{Local: true}, useful)
	if err != nil {
		return err
	}
	for i, r := range recipes {
		set.Offer(useful[i].Path, r)
		if useful[i].Near {
			j.folder.KeepRecipe(useful[i].ETag, r.Marshal())
		}
	}
	j.chunked = worthChunking(unknown, set.Lacking())
	paths := make([]string, len(j.chunked))
	for i, b := range j.chunked {
		paths[i] = b.Path
	}
	return set.OfferUnknown(ctx, paths)
}

// bases lists the local files, the likeliest first, and each content once.
func (j *job) bases() []folder.Base {
	bases := j.folder.Bases(j.rev)
	if j.LocalDir != "" {
		bases = append(bases, folder.CacheBases(j.CacheDir, "")...)
	}
	slices.SortFunc(bases, likelier)
	seen := map[string]bool{}
	return slices.DeleteFunc(bases, func(b folder.Base) bool {
		again := seen[b.ETag]
		seen[b.ETag] = b.ETag != ""
		return again
	})
}

func likelier(a, b folder.Base) int {
	far := map[bool]int{false: 1}
	return cmp.Or(far[a.Near]-far[b.Near], b.Modified.Compare(a.Modified))
}

func keptRecipe(b folder.Base) (recipe.Recipe, bool) {
	if b.Size < folder.LeastBase {
		return recipe.Recipe{}, false
	}
	text, _ := os.ReadFile(b.Recipe)
	r, _, err := recipe.Parse(text)
	return r, err == nil
}

// worthChunking returns the newest near files, up to a few times the bytes that are lacking.
func worthChunking(bases []folder.Base, lacking int64) (chosen []folder.Base) {
	slices.SortFunc(bases, likelier)
	room := 4 * lacking
	for _, b := range bases {
		if b.Near && b.Size <= room {
			chosen, room = append(chosen, b), room-b.Size
		}
	}
	return chosen
}

// keepRecipes stores what the next pull will want to know of the files here.
func (j *job) keepRecipes() {
	for _, t := range j.targets {
		if r, ok := j.recipes[t.ETag()]; ok && t.Size >= folder.LeastBase {
			j.folder.KeepRecipe(t.ETag(), r.Marshal())
		}
	}
	// Once a whole revision is pulled, it has every useful chunk of the local files that were cut.
	// An empty recipe keeps the next pull from cutting them again.
	for _, b := range j.chunked {
		if b.ETag != "" && len(j.rev.Chosen) == len(j.rev.All) {
			j.folder.KeepRecipe(b.ETag, recipe.Recipe{}.Marshal())
		}
	}
}

// askHub returns a recipe for each file. It asks in batches that are small enough for the hub to
// answer soon, even if it must first load their chunk tables.
func (j *job) askHub(ctx context.Context, req recipe.Request, files []folder.Base) ([]recipe.Recipe, error) {
	const batchLen, batchesAtOnce = 32 << 30, 4
	var batches []recipe.Request
	var room int64
	for _, f := range files {
		if n := len(batches); n == 0 || len(batches[n-1].Files) == recipe.MaxAsked || room < f.Size && !req.Outline {
			batches, room = append(batches, req), batchLen
		}
		last := &batches[len(batches)-1]
		last.Files, room = append(last.Files, f.ETag), room-f.Size
	}
	answers := make([][]recipe.Recipe, len(batches))
	err := parallel.For(ctx, len(batches), batchesAtOnce, func(ctx context.Context, i int) (err error) {
		if answers[i], err = j.Hub.Recipes(ctx, batches[i]); err != nil && req.Local && hubapi.Status(err) >= 500 {
			// The hub may be unable to read an old version, and yet have the new one.
			answers[i], err = make([]recipe.Recipe, len(batches[i].Files)), nil
		}
		return err
	})
	return slices.Concat(answers...), err
}
