package folder

// This file keeps the pins of commits that several repositories in a cache have: see pins.go.

import (
	"cmp"
	"crypto/rand"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"granary/internal/format/gitobj"
)

const sharedPinsDir = pinsDir + "/shared"

// sharePins makes or removes the shared pins of each commit that this repository has a snapshot of. It ignores failures,
// since the other repositories may belong to other users.
func (c *cache) sharePins() {
	top := filepath.Dir(c.dir)
	own, _ := fs.ReadDir(c.root.FS(), "snapshots")
	holders := map[string][]string{} // the folders of the repositories that have a commit, by its id
	for _, s := range own {
		if gitobj.IsOid(s.Name()) {
			holders[s.Name()] = nil
		}
	}
	repos, _ := os.ReadDir(top)
	for _, repo := range repos {
		dir := filepath.Join(top, repo.Name())
		snapshots, _ := os.ReadDir(filepath.Join(dir, "snapshots"))
		for _, s := range snapshots {
			if others, ok := holders[s.Name()]; ok {
				holders[s.Name()] = append(others, dir)
			}
		}
	}
	for commit, dirs := range holders {
		isNeeded := func() bool {
			return len(dirs) > 1 && slices.ContainsFunc(dirs, func(dir string) bool { return hasRefTo(dir, commit) })
		}
		if !isNeeded() {
			for _, dir := range dirs {
				_ = os.Remove(filepath.Join(dir, sharedPinsDir, commit))
				_ = os.Remove(filepath.Join(dir, sharedPinsDir)) // it goes only if it is empty
			}
		}
		// This asks again, since a pull of another repository may have made its ref and these pins meanwhile.
		if isNeeded() {
			for _, dir := range dirs {
				_ = makeSharedPin(dir, commit)
			}
		}
	}
}

// hasRefTo reports whether the repository whose folder is dir has a ref to a commit, other than a shared pin.
func hasRefTo(dir, commit string) (found bool) {
	repo := os.DirFS(dir)
	_ = fs.WalkDir(repo, "refs", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && path.Dir(name) != sharedPinsDir {
			text, _ := fs.ReadFile(repo, name)
			found = found || string(text) == commit
		}
		return nil
	})
	return found
}

// makeSharedPin does not hold the repository's lock, so it keeps out of its scratch folder.
func makeSharedPin(dir, commit string) error {
	repo, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer repo.Close()
	pin, draft := path.Join(sharedPinsDir, commit), path.Join(cacheWork, "pin-"+rand.Text())
	if _, err := repo.Stat(pin); err == nil {
		return nil
	}
	defer func() { _ = repo.Remove(draft) }()
	if err := cmp.Or(repo.MkdirAll(cacheWork, 0o777), repo.MkdirAll(sharedPinsDir, 0o777), writeSynced(repo, draft, []byte(commit))); err != nil {
		return err
	}
	return repo.Rename(draft, pin)
}
