package folder

// This file keeps the pins of commits that several repositories in a cache have: see pins.go.

import (
	"cmp"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"granary/internal/format/gitobj"
)

// A shared pin's name is this and the commit's id. It has no folder of its own, since one that root had made in a user's
// repository would be closed to that user.
const sharedPinPrefix = "refs/.granary-shared-"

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
				_ = os.Remove(filepath.Join(dir, sharedPinPrefix+commit))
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
		if err == nil && !d.IsDir() && !strings.HasPrefix(name, sharedPinPrefix) {
			text, _ := fs.ReadFile(repo, name)
			found = found || string(text) == commit
		}
		return nil
	})
	return found
}

// makeSharedPin does not hold the repository's lock, so it keeps out of its work folder.
func makeSharedPin(dir, commit string) error {
	repo, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer repo.Close()
	pin, draft := sharedPinPrefix+commit, ".granary-pin-"+rand.Text()
	if _, err := repo.Stat(pin); err == nil {
		return nil
	}
	top, err := repo.Stat(".")
	if err != nil {
		return err
	}
	// A repository that was only downloaded by commit id has no refs yet. Only root may give the folder to another user,
	// and anybody else who can make it has the access that the mode gives.
	if repo.Mkdir("refs", 0o777) == nil {
		owner := top.Sys().(*syscall.Stat_t)
		_, _ = repo.Chown("refs", int(owner.Uid), int(owner.Gid)), repo.Chmod("refs", top.Mode())
	}
	defer func() { _ = repo.Remove(draft) }()
	if err := cmp.Or(writeSynced(repo, draft, []byte(commit)), repo.Chmod(draft, 0o644)); err != nil {
		return err
	}
	return repo.Rename(draft, pin)
}
