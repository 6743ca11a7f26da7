package folder

// A cache's ref may lead to more files than a pull's filter takes, because other downloads share the cache. When the
// pull moves the ref, it carries those files into the new snapshot if they are unchanged. The ref loses the others, as
// it would with the stock client. But the pull fails if that would cost the ref its weights, since a server may load them.

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"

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

var otherWeightsName = regexp.MustCompile(`\.(gguf|onnx|pt|pth|ckpt|h5|keras|msgpack|npz|tflite)$`)

func isUsualWeights(name string) bool { return isWeights(familyOf(name)) && path.Ext(name) != ".json" }

func isAnyWeights(name string) bool {
	return isUsualWeights(name) || otherWeightsName.MatchString(name)
}

// lostWeights returns a file of weights that the old snapshot had and for which the new one has no successor, although
// the new commit, whose files are all, has one. It returns "" if there is none.
func lostWeights(had, all []string, willHave map[string]bool) string {
	// Beside the usual formats, a file in another is an export or the state of an optimizer, and not what gets loaded.
	counts := isAnyWeights
	if slices.ContainsFunc(had, isUsualWeights) {
		counts = isUsualWeights
	}
	leftOut, brought := map[string]bool{}, map[string]string{} // by family; brought has the extension of one of its files
	for _, name := range all {
		switch {
		case !isAnyWeights(name):
		case willHave[name]:
			brought[familyOf(name)] = path.Ext(name)
		default:
			leftOut[familyOf(name)] = true
		}
	}
	for _, name := range had {
		if willHave[name] || !counts(name) {
			continue
		}
		// A file is succeeded by the same weights in another format, or by other shards if the commit no longer has it.
		ext, some := brought[familyOf(name)]
		succeeded := some && (ext != path.Ext(name) || !slices.Contains(all, name))
		if !succeeded && (leftOut[familyOf(name)] || len(brought) == 0 && len(leftOut) > 0) {
			return name
		}
	}
	return ""
}
