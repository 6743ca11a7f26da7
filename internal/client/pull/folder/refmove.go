package folder

// A cache's ref may lead to more files than a pull's filter takes, because other downloads share the cache. When the
// pull moves the ref, it carries those files into the new snapshot if they are unchanged. The ref loses the others, as
// it would with the stock client. But the pull fails if that would cost the ref its weights, since a server may load them.

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"

	"granary/internal/client/hubapi"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
)

// planRefMove fills c.carried, and fails if the ref would lose its weights.
//
// Carried files are not targets, since servers pass parts to each other only if they have the same targets.
func (c *cache) planRefMove(rev Revision) error {
	text, _ := c.root.ReadFile("refs/" + rev.Name)
	old := string(text)
	if !gitobj.IsOid(old) || old == rev.Commit {
		return nil
	}
	had, listed, willHave := c.filesOf(old), byPath(rev.All), map[string]bool{}
	for _, name := range append(c.filesOf(rev.Commit), pathsOf(rev.Chosen)...) {
		willHave[name] = true
	}
	c.carriedStates = map[checkedFile]bool{}
	for _, name := range had {
		e, ok := listed[name]
		if !ok || willHave[name] {
			continue
		}
		c.makeBlobOf(path.Join(snapshotOf(old), name), e)
		if info, err := os.Stat(c.fullPath(blob(e))); err == nil && c.etagOf(blob(e), len(e.ETag())) == e.ETag() {
			c.carried, willHave[name] = append(c.carried, e), true
			c.carriedStates[checkedFile{e.ETag(), sizeAndTimeOf(info)}] = true
		}
	}
	if lost := lostWeights(had, pathsOf(rev.All), willHave); lost != "" {
		return fmt.Errorf("the cache's %s has %q, and would lose it through --include or --exclude: "+
			"widen them, pull by the commit's id, or delete %q if nothing else loads it", rev.Name, lost, c.fullPath("refs/"+rev.Name))
	}
	return nil
}

// makeBlobOf gives e its blob if the snapshot's file at name is not a link and has its bytes: see takePlainFiles. If that
// fails, the file is not carried.
func (c *cache) makeBlobOf(name string, e hubapi.File) {
	if _, isFile := c.sizeAndTimeAt(name); isFile && c.etagOf(name, len(e.ETag())) == e.ETag() {
		_ = cmp.Or(c.root.MkdirAll("blobs", 0o777), linkFile(c.root, name, blob(e)), c.syncAbove(context.Background(), blob(e)))
	}
}

// filesOf lists the files that can be opened in a commit's snapshot.
func (c *cache) filesOf(commit string) (names []string) {
	snapshot := os.DirFS(c.fullPath(snapshotOf(commit)))
	_ = fs.WalkDir(snapshot, ".", func(name string, _ fs.DirEntry, _ error) error {
		if info, err := fs.Stat(snapshot, name); err == nil && !info.IsDir() {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// lostWeights returns a file of weights that the old snapshot had and for which the new one has no successor, although
// the new commit, whose files are all, has one. It returns "" if there is none.
func lostWeights(had, all []string, willHave map[string]bool) string {
	// groupsOf returns the groups of weights in which a file's successor may be, from the narrowest to the widest.
	groupsOf := func(name string) []string {
		dir := path.Dir(name) + "/"
		return []string{checkpoint.Family(name), dir + "\x00" + checkpoint.Format(name), dir, ""}
	}
	// A file is of no use without the other shards of its set.
	incomplete := map[string]bool{}
	for _, name := range all {
		incomplete[checkpoint.ShardSet(name)] = incomplete[checkpoint.ShardSet(name)] || !willHave[name]
	}
	brought := map[string]bool{} // has each group in which the new commit has weights
	for _, name := range all {
		if checkpoint.IsWeights(name) {
			for _, group := range groupsOf(name) {
				brought[group] = brought[group] || !incomplete[checkpoint.ShardSet(name)]
			}
		}
	}
	for _, name := range had {
		if willHave[name] || !checkpoint.IsWeights(name) {
			continue
		}
		for _, group := range groupsOf(name) {
			if succeeded, exists := brought[group]; succeeded {
				break
			} else if exists {
				return name
			}
		}
	}
	return ""
}
