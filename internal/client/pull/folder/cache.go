package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"granary/internal/client/hubapi"
)

// cacheWork is the name of the work folder. It lies inside the repository's folder, so that it is deleted with the
// repository.
const cacheWork = ".granary"

// cache is one repository's folder in the stock client's cache. Contents are stored as blobs/ETAG, a revision is a tree
// of links to them under snapshots/COMMIT, and the file refs/NAME has a commit's id.
//
// It takes none of the stock client's locks. Both programs add a blob by renaming a whole file, and it does not matter
// whose comes last.
type cache struct {
	workspace
	preparing bool          // the revision is not to become the live one
	ready     bool          // its snapshot is as Revision.Checked left it, so that only the ref has to be written
	pinning   bool          // this pull has pinned the snapshots
	carried   []hubapi.File // the files that go into the new snapshot although they are not chosen: see refmove.go
	// carriedStates has the state in which each of them was hashed.
	carriedStates map[checkedFile]bool
	// wrong has the snapshot's files that are not links and have other bytes than the commit's, as setAside takes them.
	wrong map[string]string
	plain map[string]bool // the blobs that are not needed, since the snapshot has their files and not links
}

// InCache returns a repository's folder in the cache at dir.
func InCache(dir, repoType, repo string) Folder {
	return &cache{workspace: workspace{dir: filepath.Join(dir, repoType+"s--"+strings.ReplaceAll(repo, "/", "--")), work: cacheWork}}
}

func blob(e hubapi.File) string { return "blobs/" + e.ETag() }

func snapshotOf(commit string) string { return "snapshots/" + commit }

func (c *cache) Lock(ctx context.Context, say func(string)) error {
	if err := c.workspace.Lock(ctx, say); err != nil || c.readOnly != nil {
		return err
	}
	return c.root.MkdirAll("snapshots", 0o777) // Without this folder, the stock client reports the repository as corrupt.
}

func (c *cache) Plan(_ context.Context, rev Revision) ([]Target, error) {
	if err := c.checkPaths(rev); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.checkSnapshot(rev), c.planRefMove(rev)); err != nil {
		return nil, err
	}
	if c.exists(snapshotOf(rev.Commit)) {
		c.spendReserve()
	}
	c.takeSeat(rev)
	c.ready = len(c.carried)+len(c.wrong) == 0 && rev.Checked.isUntouched()
	if !c.ready {
		if err := c.pinSnapshots(); err != nil {
			return nil, err
		}
	}
	targets := c.targets(rev.Chosen, blob)
	c.takePlainFiles(rev, targets)
	for i, t := range targets {
		// This follows a link, since newer clients link to blobs that repositories share.
		if info, err := os.Stat(t.Final); err == nil && info.Mode().IsRegular() {
			targets[i].InPlace, targets[i].found = true, sizeAndTimeOf(info)
		}
	}
	c.pruneDrafts(rev, targets)
	return targets, c.checkCanWrite(targets)
}

// takePlainFiles points each target that needs no blob at its file in the snapshot, and fills c.plain. With
// HF_HUB_DISABLE_SYMLINKS, or where it cannot make links, the stock client puts the files themselves there.
func (c *cache) takePlainFiles(rev Revision, targets []Target) {
	needed := map[string]bool{}
	for _, e := range rev.Chosen {
		if _, isFile := c.sizeAndTimeAt(path.Join(snapshotOf(rev.Commit), e.Path)); !isFile || c.wrong[e.Path] != "" {
			needed[blob(e)] = true
		}
	}
	c.plain = map[string]bool{}
	for i, t := range targets {
		if !needed[t.final] {
			c.plain[t.final] = true
			targets[i].final = path.Join(snapshotOf(rev.Commit), t.Path)
			targets[i].Final = c.fullPath(targets[i].final)
		}
	}
}

// checkSnapshot fails if somebody has put files into the commit's snapshot that a loader would open in place of the
// revision's. It fills c.wrong. Blobs are checked later, with the other targets.
func (c *cache) checkSnapshot(rev Revision) error {
	snapshot := snapshotOf(rev.Commit)
	c.wrong = map[string]string{}
	for _, e := range rev.Chosen {
		name := path.Join(snapshot, e.Path)
		if info, err := c.root.Lstat(name); err == nil && info.Mode().IsRegular() && c.etagOf(name, len(e.ETag())) != e.ETag() {
			c.wrong[e.Path] = name
		}
	}
	listed := byPath(rev.All)
	rivals := rivalsIn(c.fullPath(snapshot), rev, nil, func(name string) bool {
		_, ok := listed[name]
		return ok
	})
	return refuse(nil, rivals)
}

// Bases lists every repository's blobs, and any files that this one's snapshots have in place of links.
func (c *cache) Bases(Revision) []Base {
	bases := CacheBases(filepath.Dir(c.dir), c.dir)
	_ = fs.WalkDir(c.root.FS(), "snapshots", func(name string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() {
			return nil
		}
		if info, err := d.Info(); err == nil {
			bases = append(bases, Base{Path: c.fullPath(name), Size: info.Size(), Modified: info.ModTime(), Near: true})
		}
		return nil
	})
	return bases
}

// CacheBases lists the blobs of every repository in the cache at dir. It sets Near for those of the repository whose
// folder is near.
func CacheBases(dir, near string) (bases []Base) {
	repos, _ := os.ReadDir(dir)
	for _, repo := range repos {
		a := workspace{dir: filepath.Join(dir, repo.Name()), work: cacheWork}
		blobs, _ := os.ReadDir(a.fullPath("blobs"))
		for _, b := range blobs {
			name := a.fullPath("blobs/" + b.Name())
			if info, err := os.Stat(name); err == nil && isETag(b.Name()) && info.Mode().IsRegular() {
				bases = append(bases, Base{name, "", b.Name(), a.fullPath(a.recipe(b.Name())), info.Size(), info.ModTime(), a.dir == near})
			}
		}
	}
	return bases
}

func (c *cache) Publish(ctx context.Context, rev Revision, targets []Target) (*Published, error) {
	ref := "refs/" + rev.Name
	if rev.Name == rev.Commit {
		ref = pinOf(rev.Commit)
	}
	if err := c.checkDraftsCanBePublished(); err != nil {
		return nil, err
	}
	checked := checkedStates(targets)
	maps.Copy(checked, c.carriedStates)
	if c.readOnly != nil {
		return c.publishReadOnly(rev, targets, ref, checked)
	}
	linked := slices.Concat(rev.Chosen, c.carried)
	if err := c.claim(ctx, rev, linked, checked); err != nil {
		return nil, err
	}
	if !c.ready || rev.Checked == nil {
		if err := c.makeSnapshot(ctx, rev, targets, linked, checked); err != nil {
			return nil, err
		}
	}
	// `hf cache rm` takes no lock, and may have deleted a blob since it was checked. Or somebody may have written to one.
	published, err := c.newPublished(snapshotOf(rev.Commit), linked, checked)
	if err != nil {
		return nil, err
	}
	if !c.preparing {
		c.give(ctx, rev)
	}
	if err := c.replace(ctx, ref, []byte(rev.Commit)); err != nil {
		return nil, err
	}
	published.ref, published.commit = c.fullPath(ref), rev.Commit
	if err := published.check(len(published.files)); err != nil {
		return nil, err
	}
	if !c.preparing {
		if err := c.noteLive(rev); err != nil {
			return nil, err
		}
	}
	published.pin = c.lockPin(rev)
	c.dropIdlePins()
	c.sharePins()
	c.planReserve(rev)
	return published, nil
}

// makeSnapshot moves the targets into the cache, and gives the commit's snapshot a link for each of the linked files.
func (c *cache) makeSnapshot(ctx context.Context, rev Revision, targets []Target, linked []hubapi.File, checked map[checkedFile]bool) error {
	c.pinning = true
	if err := c.replace(ctx, "trees/"+rev.Commit+".json", treeJSON(rev.All)); err != nil {
		return err
	}
	if err := cmp.Or(c.setAside(ctx, c.wrong), c.setWrongBlobsAside(ctx, targets)); err != nil {
		return err
	}
	if err := c.moveIn(ctx, targets, func(string) error { return nil }); err != nil {
		return err
	}
	if err := c.link(ctx, rev.Commit, linked); err != nil {
		return err
	}
	c.forgetRecipes()
	return nil
}

// setWrongBlobsAside keeps the blobs that were here with wrong bytes. An edit of a file in a snapshot lands in its blob.
func (c *cache) setWrongBlobsAside(ctx context.Context, targets []Target) error {
	wrong := map[string]string{}
	for i, t := range targets {
		if t.InPlace || t.found == (sizeAndTime{}) {
			continue
		}
		name := t.final
		if _, isFile := c.sizeAndTimeAt(name); !isFile {
			// Newer clients link to a blob that repositories share, and prune it once nothing does. It may be another user's.
			name = c.scratch(fmt.Sprint("shared blob ", i))
			defer func() { _ = c.root.Remove(name) }() // The next pull would, too.
			if readable, err := c.copyIn(t.Final, name); err != nil {
				return err
			} else if !readable {
				continue
			}
		}
		wrong[t.Path] = name
	}
	return c.setAside(ctx, wrong)
}

// copyIn copies a file that may lie outside the repository's folder, if it can be read to its end.
func (c *cache) copyIn(fullPath, name string) (readable bool, _ error) {
	from, err := os.Open(fullPath)
	if err != nil {
		return false, nil
	}
	defer from.Close()
	to, err := c.root.Create(name)
	if err != nil {
		return false, err
	}
	defer to.Close()
	// The bare Reader keeps the kernel from copying in one call, whose error would not say which file failed.
	_, err = io.Copy(to, struct{ io.Reader }{from})
	if failed := new(fs.PathError); errors.As(err, &failed) && failed.Op == "read" {
		return false, nil
	}
	return true, cmp.Or(err, syncFile(to))
}

// publishReadOnly is Publish for a read-only cache. It succeeds only if the cache has the revision already.
func (c *cache) publishReadOnly(rev Revision, targets []Target, ref string, checked map[checkedFile]bool) (*Published, error) {
	if err := c.checkCanWrite(targets); err != nil {
		return nil, err
	}
	for _, e := range rev.Chosen {
		name := path.Join(snapshotOf(rev.Commit), e.Path)
		linked, err := os.Stat(c.fullPath(name))
		content, _ := os.Stat(c.fullPath(blob(e)))
		if err != nil || !c.plain[blob(e)] && !os.SameFile(linked, content) {
			return nil, c.checkWritable(name)
		}
	}
	published, err := c.newPublished(snapshotOf(rev.Commit), rev.Chosen, checked)
	if err != nil {
		return nil, err
	}
	if rev.Name != rev.Commit {
		published.ref, published.commit = c.fullPath(ref), rev.Commit
	}
	if published.Check() != nil {
		return nil, c.checkWritable(ref)
	}
	published.pin = c.lockPin(rev)
	return published, nil
}

// link creates the commit's snapshot. A new snapshot appears all at once, by one rename. If the snapshot exists, the
// links are moved into it one by one.
func (c *cache) link(ctx context.Context, commit string, entries []hubapi.File) error {
	snapshot, draft := snapshotOf(commit), c.scratch("snapshot")
	if err := c.root.Mkdir(draft, 0o777); err != nil {
		return err
	}
	var drafted, final []string
	for _, e := range entries {
		if _, isFile := c.sizeAndTimeAt(path.Join(snapshot, e.Path)); isFile && c.plain[blob(e)] {
			continue
		}
		to := strings.Repeat("../", 2+strings.Count(e.Path, "/")) + blob(e)
		name := path.Join(draft, e.Path)
		if err := cmp.Or(c.root.MkdirAll(path.Dir(name), 0o777), c.root.Symlink(to, name)); err != nil {
			return err
		}
		drafted = append(drafted, name)
		final = append(final, path.Join(snapshot, e.Path))
	}
	// The snapshot is pinned before it appears, because `hf cache prune` reads the refs before it lists the snapshots.
	if err := cmp.Or(c.pinForPull(commit), c.syncAbove(ctx, drafted...)); err != nil {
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
	blobs, _ := os.ReadDir(c.fullPath("blobs"))
	for _, b := range blobs {
		keep[c.recipe(b.Name())] = true
	}
	c.prune(c.recipe(""), keep)
}
