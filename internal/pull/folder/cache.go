package folder

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"granary/internal/pull/hubcall"
)

// cacheWork is a pull's work folder within a repository's cache, so that deleting the one deletes
// the other.
const cacheWork = ".granary"

// cache is one repository's folder in the stock client's cache. Files are blobs/ETAG, a revision is
// links to them under snapshots/COMMIT, and refs/NAME holds a commit's id.
//
// It takes none of the stock client's locks. Both programs add a blob by renaming a whole file, and
// it does not matter whose comes last.
type cache struct{ area }

// InCache returns a repository's folder in the cache at dir.
func InCache(dir, repoType, repo string) Folder {
	return &cache{area{dir: filepath.Join(dir, repoType+"s--"+strings.ReplaceAll(repo, "/", "--")), work: cacheWork}}
}

func blob(e hubcall.Entry) string { return "blobs/" + e.ETag() }

func (c *cache) Lock(ctx context.Context, waiting func()) error {
	if err := c.area.Lock(ctx, waiting); err != nil {
		return err
	}
	return c.root.MkdirAll("snapshots", 0o777) // the stock client calls a repository without it corrupt
}

func (c *cache) Plan(_ context.Context, rev Revision) ([]Target, error) {
	if err := c.checkPaths(rev); err != nil {
		return nil, err
	}
	targets := c.targets(rev.Chosen, blob)
	for i, t := range targets {
		// This follows a link, since newer clients link to blobs that repositories share.
		info, err := os.Stat(t.Final)
		targets[i].InPlace = err == nil && info.Mode().IsRegular()
	}
	return targets, nil
}

func (c *cache) Bases(Revision) []Base { return CacheBases(filepath.Dir(c.dir), c.dir) }

// CacheBases lists the blobs of every repository in the cache at dir. Those of the folder near are Near.
func CacheBases(dir, near string) (bases []Base) {
	repos, _ := os.ReadDir(dir)
	for _, repo := range repos {
		a := area{dir: filepath.Join(dir, repo.Name()), work: cacheWork}
		blobs, _ := os.ReadDir(a.outside("blobs"))
		for _, b := range blobs {
			name := a.outside("blobs/" + b.Name())
			if info, err := os.Stat(name); err == nil && isETag(b.Name()) && info.Mode().IsRegular() {
				bases = append(bases, Base{name, b.Name(), a.outside(a.recipe(b.Name())), info.Size(), info.ModTime(), a.dir == near})
			}
		}
	}
	return bases
}

func (c *cache) Publish(ctx context.Context, rev Revision, targets []Target) (string, error) {
	snapshot := "snapshots/" + rev.Commit
	if err := c.replace(ctx, "trees/"+rev.Commit+".json", treeJSON(rev.All)); err != nil {
		return "", err
	}
	if err := c.moveIn(ctx, targets); err != nil {
		return "", err
	}
	if err := c.link(ctx, snapshot, rev.Chosen); err != nil {
		return "", err
	}
	c.forgetRecipes()
	if rev.Name == rev.Commit {
		return c.outside(snapshot), nil
	}
	return c.outside(snapshot), c.replace(ctx, "refs/"+rev.Name, []byte(rev.Commit))
}

// link makes a snapshot appear all at once. If some of it is there already, it adds the rest link
// by link.
func (c *cache) link(ctx context.Context, snapshot string, entries []hubcall.Entry) error {
	draft := c.scratch("snapshot")
	if err := c.root.Mkdir(draft, 0o777); err != nil {
		return err
	}
	var drafted, final []string
	for _, e := range entries {
		to := strings.Repeat("../", 2+strings.Count(e.Path, "/")) + blob(e)
		name := path.Join(draft, e.Path)
		if err := cmp.Or(c.root.MkdirAll(path.Dir(name), 0o777), c.root.Symlink(to, name)); err != nil {
			return err
		}
		drafted, final = append(drafted, name), append(final, path.Join(snapshot, e.Path))
	}
	if err := c.syncAbove(ctx, drafted...); err != nil {
		return err
	}
	if err := c.root.Rename(draft, snapshot); !errors.Is(err, fs.ErrExist) {
		return cmp.Or(err, c.syncAbove(ctx, snapshot))
	}
	for i := range drafted {
		if err := c.rename(drafted[i], final[i]); err != nil {
			return err
		}
	}
	return c.syncAbove(ctx, final...)
}

// forgetRecipes removes the recipes of blobs that have been deleted.
func (c *cache) forgetRecipes() {
	keep := map[string]bool{}
	blobs, _ := os.ReadDir(c.outside("blobs"))
	for _, b := range blobs {
		keep[c.recipe(b.Name())] = true
	}
	c.prune(c.recipe(""), keep)
}
