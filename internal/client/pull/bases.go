package pull

import (
	"context"
	"os"
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/patching"
	"granary/internal/format/recipe"
)

// maxLocalFilesAsked bounds how many local files a pull asks the hub about.
const maxLocalFilesAsked = 4096

// offerBases tells the set which local files it can copy bytes from. That needs each file's recipe, which an earlier
// pull may have saved, and which the hub is otherwise asked for. If the hub does not know a file that is probably an
// earlier version, the file is cut into chunks here.
func (try *pullTry) offerBases(ctx context.Context, set *assemble.Set, plans *patching.Plans) error {
	if len(set.Wanted()) == 0 {
		return nil
	}
	var ask, unknown []folder.Base
	for _, b := range try.bases() {
		r, known := try.recipes[b.ETag]
		if !known {
			// A saved recipe may be out of date. If the hub has since deleted the file, later uploads have put the same
			// chunks into other bundles. So the hub is asked again about a file of this repository that seems to share
			// nothing with the new ones, unless patches are on their way.
			r, known = savedRecipe(b)
			if b.Near && len(r.Bundles) > 0 && !set.Needs(r) && len(ask) < maxLocalFilesAsked && !plans.CoverAll() {
				known = false
			}
		}
		switch {
		case known:
			set.Offer(b.Path, r)
		case b.Size < folder.MinBaseSize:
		case hubapi.IsHash(b.ETag) && len(ask) < maxLocalFilesAsked:
			ask = append(ask, b)
		default:
			unknown = append(unknown, b)
		}
	}

	// Outlines are cheap, and show which files are worth a whole recipe. An empty one means that the hub does not know
	// the file.
	outlines, err := try.fetchRecipes(ctx, recipe.Request{Local: true, Outline: true}, ask)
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
	recipes, err := try.fetchRecipes(ctx, recipe.Request{Local: true}, useful)
	if err != nil {
		return err
	}
	for i, r := range recipes {
		set.Offer(useful[i].Path, r)
		if useful[i].Near {
			try.folder.SaveRecipe(useful[i].ETag, r.Marshal())
		}
	}
	try.chunked = worthChunking(unknown, set.Lacking())
	paths := make([]string, len(try.chunked))
	for i, b := range try.chunked {
		paths[i] = b.Path
	}
	return set.OfferUnknown(ctx, paths)
}

// bases lists the local files that may share bytes with the revision, likeliest first. Of files with the same content
// it lists one.
func (try *pullTry) bases() []folder.Base {
	bases := try.folder.Bases(try.rev)
	if try.LocalDir != "" {
		bases = append(bases, folder.CacheBases(try.CacheDir, "")...)
	}
	slices.SortFunc(bases, likeliestFirst)
	seen := map[string]bool{}
	return slices.DeleteFunc(bases, func(b folder.Base) bool {
		again := seen[b.ETag]
		seen[b.ETag] = b.ETag != ""
		return again
	})
}

// likeliestFirst orders local files by how likely they are to share bytes with the revision: those of the same
// repository first, and then the newest first.
func likeliestFirst(a, b folder.Base) int {
	switch {
	case a.Near && !b.Near:
		return -1
	case b.Near && !a.Near:
		return 1
	}
	return b.Modified.Compare(a.Modified)
}

func savedRecipe(b folder.Base) (recipe.Recipe, bool) {
	if b.Size < folder.MinBaseSize {
		return recipe.Recipe{}, false
	}
	text, _ := os.ReadFile(b.Recipe)
	r, _, err := recipe.Parse(text)
	return r, err == nil
}

// worthChunking chooses the files to cut into chunks: the newest of this repository, up to four times the bytes that
// the pull lacks.
func worthChunking(bases []folder.Base, lacking int64) (chosen []folder.Base) {
	slices.SortFunc(bases, likeliestFirst)
	room := 4 * lacking
	for _, b := range bases {
		if b.Near && b.Size <= room {
			chosen = append(chosen, b)
			room -= b.Size
		}
	}
	return chosen
}

// saveRecipes stores the recipes of the pulled files, so that the next pull can copy from them without asking the hub.
func (try *pullTry) saveRecipes() {
	for _, t := range try.targets {
		if r, ok := try.recipes[t.SHA256]; ok && t.Size >= folder.MinBaseSize {
			try.folder.SaveRecipe(t.ETag(), r.Marshal())
		}
	}
	// After a whole revision has been pulled, its files have every useful chunk of the local files that were cut into
	// chunks. An empty recipe keeps the next pull from cutting those again.
	for _, b := range try.chunked {
		if b.ETag != "" && len(try.rev.Chosen) == len(try.rev.All) {
			try.folder.SaveRecipe(b.ETag, recipe.Recipe{}.Marshal())
		}
	}
}
