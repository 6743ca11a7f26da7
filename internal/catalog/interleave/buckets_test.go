package interleave

import (
	"maps"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/lifecycle"
)

// bucket is what the second repository should hold, in a world in which that is a bucket.
type bucket struct {
	paths map[string]file
	left  map[file]time.Time // when each file last left a path
}

func (w *world) isBucket(i int) bool { return i == 1 && w.bucket != nil }

func (w *world) createBucket() {
	w.repos[1] = must(w, lifecycle.CreateBucket{User: w.user, Name: "admin/bucket"}).ID
	w.bucket, w.saved[1] = &bucket{map[string]file{}, map[file]time.Time{}}, map[file]bool{}
}

// setPath puts a file at one of two paths, or for "" deletes that. The file that was there stays saved, since it is held.
func (w *world) setPath(f file) error {
	path := []string{"x", "y"}[len(w.trace)%2]
	_, err := do(w, buckets.Batch{User: w.user, Repo: w.repos[1], Changes: []buckets.Change{{Path: path, SHA256: f.sum()}}})
	if err == nil {
		w.bucket.left[w.bucket.paths[path]], w.bucket.paths[path] = w.now, f
	}
	return err
}

// endOldHolds is the first step of a cleanup pass. It ends the promise to the files that have been held for a grace.
func (w *world) endOldHolds() {
	inUse := slices.Collect(maps.Values(w.bucket.paths))
	maps.DeleteFunc(w.saved[1], func(f file, _ bool) bool { return !slices.Contains(inUse, f) && w.now.Sub(w.bucket.left[f]) >= grace })
	w.expect(must(w, buckets.EndOldHolds{Age: grace}) == nil, "a few holds took more than one step")
}

// undelete deletes the bucket, and later tries to bring it back in place of its successor.
func (s *simulation) undelete(pause func()) {
	id, paths := s.repos[1], s.bucket.paths
	s.deleteRepo(1)
	undo := s.undoNewest()
	pause()
	pause()
	must(s.world, lifecycle.DeleteRepo{User: s.user, Repo: s.repos[1]})
	_, err := do(s.world, undo)
	s.note("undelete "+string(catalog.CodeOf(err)), true)
	if err != nil {
		s.refused(err, catalog.NotFound)
		s.createBucket()
		return
	}
	s.repos[1], s.bucket, s.saved[1] = id, &bucket{paths, map[file]time.Time{}}, map[file]bool{}
	for _, f := range paths {
		s.saved[1][f] = true
	}
	delete(s.saved[1], "")
}

var withABucket = scenario{
	files: wholeBundles.files,
	kinds: func(s *simulation) []func(pause func()) {
		remove := func(func()) { s.refused(s.setPath(""), "") }
		return append(wholeBundles.kinds(s), s.push, s.push, s.clean, remove, s.undelete)
	},
	setUp: func(s *simulation) {
		must(s.world, lifecycle.DeleteRepo{User: s.user, Repo: s.repos[1]})
		s.createBucket()
	},
	reaches: []string{"committed", "commit NotDurable", "commit FileMissing", "prepared commit ", "collected", "undelete ", "undelete NotFound"},
}

func TestRandomOrdersWithABucket(t *testing.T) {
	atEachVersionFrom(t, catalog.Floor, withABucket.randomOrders)
}
