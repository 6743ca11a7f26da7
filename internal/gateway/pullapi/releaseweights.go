package pullapi

// This file refuses a release that would leave servers with old weights, or with none.

import (
	"maps"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/examine"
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
			files[e.Name] = checkpoint.Age{Written: e.Seq, Served: served[e.Name] == e.SHA256}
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
	outdated, err := checkpoint.Outdated(files, func(safetensors, archives []string, configured bool) (bool, error) {
		safe, err := openWeights(reader, at, safetensors)
		if err != nil {
			return false, err
		}
		others, err := openWeights(reader, at, archives)
		if err != nil {
			return false, err
		}
		defer api.KeepUndecided(c.w, atWorkEvery)() // Reading a large model twice takes longer than a client bears silence.
		return examine.SameModel(reader.Request.Context(), safe, others, configured)
	}, namedIn(reader, at, commits))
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

// namedIn goes by what the commit that wrote some weights has declared, and those since, as far as one page of history reaches.
// commits has those that wrote at's weights, by Seq.
func namedIn(reader reporead.Reader, at revisions.Commit, commits map[uint64]revisions.Commit) checkpoint.Named {
	read := map[gitobj.Oid]revisions.Commit{at.ID: at}
	history := sync.OnceValues(func() ([]revisions.Commit, error) {
		return api.Fresh(reader.Lookup, browsing.History{Repo: reader.Repo, From: at.ID})
	})
	return func(by checkpoint.Age, name string) (_ bool, err error) {
		// An upload of several commits may have named the file in a part that changed nothing, of which there is no record.
		c, exists := commits[by.Written]
		if !exists || by.Upload != 0 {
			return true, nil
		}
		full, isRead := read[c.ID]
		if !isRead {
			if full, err = api.Fresh(reader.Lookup, revisions.Resolve{Repo: reader.Repo, Rev: c.ID.String()}); err != nil {
				return false, err
			}
			read[c.ID] = full
		}
		hash := revisions.HashPath(name)
		names := func(c revisions.Commit) bool { return c.Seq >= by.Written && slices.Contains(c.Unchanged, hash) }
		if !full.Declared || names(full) || names(at) {
			return true, nil
		}
		recent, err := history()
		return slices.ContainsFunc(recent, names), err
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
				files[name] = checkpoint.Age{Written: seq, Served: files[name].Served, Upload: commit.Upload}
			}
		}
	}
	return all, nil
}

func openWeights(reader reporead.Reader, at revisions.Commit, paths []string) (all []examine.Weights, _ error) {
	for _, path := range paths {
		e, err := reader.Stat(at, path)
		if err != nil {
			return nil, err
		}
		send, err := reader.Open(e)
		if err != nil {
			return nil, err
		}
		all = append(all, examine.Weights{Size: e.Size, Send: send})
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
