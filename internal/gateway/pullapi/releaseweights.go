package pullapi

// This file refuses a release that would leave servers with old weights, or with none.

import (
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
)

// checkServersGetTheModel refuses a commit that would leave servers with old weights, or with none. live is what they have, or zero.
func (c *call) checkServersGetTheModel(reader reporead.Reader, at revisions.Commit, live gitobj.Oid) error {
	isContent := func(name string) bool { return name != trees.AttributesPath && name != repos.CardPath }
	served := map[string]catalog.SHA256{} // only the weights and one other file, since a repository can have very many
	var servedBulk, ownBulk bulk
	if live != (gitobj.Oid{}) {
		commit, err := api.Fresh(reader.Lookup, revisions.Resolve{Repo: reader.Repo, Rev: live.String()})
		if err != nil {
			return err
		}
		entries, err := reader.AllFiles(commit, reporead.EntryMemory)
		if err != nil {
			return err
		}
		for e := range entries {
			servedBulk.add(e)
			if !checkpoint.IsSidecar(e.Name) && (checkpoint.IsWeights(e.Name) || len(served) == 0 && isContent(e.Name)) {
				served[e.Name] = e.SHA256
			}
		}
	}
	entries, err := reader.AllFiles(at, reporead.EntryMemory)
	if err != nil {
		return err
	}
	files := map[string]checkpoint.Age{}
	for e := range entries {
		ownBulk.add(e)
		if !checkpoint.IsSidecar(e.Name) {
			files[e.Name] = checkpoint.Age{Written: e.Seq, Served: served[e.Name] == e.SHA256, Size: e.Size}
		}
	}
	commits, err := noteUploads(reader, at, files)
	if err != nil {
		return err
	}
	lost := ""
	if firstPath(files, checkpoint.IsWeights) == "" {
		lost = firstPath(served, checkpoint.IsWeights)
		if lost == "" && ownBulk.size < servedBulk.size/10 {
			lost = servedBulk.largest
		}
	}
	if lost == "" && firstPath(files, isContent) == "" {
		lost = firstPath(served, isContent)
	}
	if lost != "" {
		return api.Invalid("%s has no weights, so servers would lose %q and get nothing in its place. "+
			"Release the branch or commit that the model was pushed to, %s", at.ID, lost, orForce)
	}
	defer api.KeepUndecided(c.w, atWorkEvery)() // Reading a large model twice takes longer than a client bears silence.
	outdated, err := checkpoint.Outdated(files, &candidate{reader: reader, at: at, files: files, wrote: commits, histories: map[gitobj.Oid][]revisions.Commit{}})
	if err != nil || outdated == "" {
		return err
	}
	return api.Invalid("%s has the weights of two pushes: %s. If no server needs the older ones, delete just those, %s", at.ID, outdated, orForce)
}

// bulk is a revision's large files. They stand for weights that no name shows, such as Orbax's.
type bulk struct {
	size, largestSize int64
	largest           string
}

func (b *bulk) add(e *trees.TreeEntry) {
	if e.Kind != trees.Large {
		return
	}
	b.size += e.Size
	if e.Size > b.largestSize {
		b.largest, b.largestSize = e.Name, e.Size
	}
}

// noteUploads sets the Upload of each of a commit's weights. It returns the commits that wrote them, by Seq.
func noteUploads(reader reporead.Reader, at revisions.Commit, files map[string]checkpoint.Age) (map[uint64]revisions.Commit, error) {
	all := map[uint64]revisions.Commit{}
	weights := map[uint64][]string{} // by the Seq of their commit
	for name, age := range files {
		if checkpoint.IsWeights(name) {
			weights[age.Written] = append(weights[age.Written], name)
		}
	}
	for seqs := range slices.Chunk(slices.Sorted(maps.Keys(weights)), browsing.MaxTreePage) {
		commits, err := api.Forever(reader.Lookup, browsing.LastCommits{Repo: reader.Repo, FirstSeq: at.FirstSeq, Seqs: seqs})
		if err != nil && catalog.CodeOf(err) == "" { // If a commit is gone, each counts as a push of its own.
			return nil, err
		}
		maps.Copy(all, commits)
		for seq, commit := range commits {
			for _, name := range weights[seq] {
				age := files[name]
				age.Upload = commit.Upload
				files[name] = age
			}
		}
	}
	return all, nil
}

// firstPath returns the least of the paths that are wanted, or "".
func firstPath[V any](files map[string]V, wanted func(string) bool) (first string) {
	for name := range files {
		if (first == "" || name < first) && wanted(name) {
			first = name
		}
	}
	return first
}
