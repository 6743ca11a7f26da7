package pullapi

// This file reads what pushes have declared of a revision's weights, and what their bytes say.

import (
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/examine"
	"granary/internal/gateway/reporead"
)

// candidate is a commit that is to be released. It implements checkpoint.Revision.
type candidate struct {
	reader    reporead.Reader
	at        revisions.Commit
	files     map[string]checkpoint.Age
	wrote     map[uint64]revisions.Commit       // the ids of the commits that wrote its weights, by Seq
	histories map[gitobj.Oid][]revisions.Commit // see historyOf
}

// historyOf returns one page of history, which begins with the commit.
func (c *candidate) historyOf(id gitobj.Oid) (_ []revisions.Commit, err error) {
	if c.histories[id] == nil {
		c.histories[id], err = api.Fresh(c.reader.Lookup, browsing.History{Repo: c.reader.Repo, From: id})
	}
	return c.histories[id], err
}

// Named goes by the pages of history that end with the push and with the candidate.
func (c *candidate) Named(by checkpoint.Age, name string) (bool, error) {
	writer, exists := c.wrote[by.Written]
	if !exists {
		return true, nil
	}
	path, size := revisions.HashPath(name), c.files[name].Size
	names := func(commit revisions.Commit) bool {
		isPart := by.Upload != 0 && commit.Upload == by.Upload
		switch {
		case (isPart || commit.ID == writer.ID) && !commit.Declared:
			return true
		case commit.Seq >= by.Written:
			return slices.Contains(commit.Unchanged, path) || commit.Resent.MayHave(path, size, 0)
		}
		return isPart && slices.Contains(commit.Unchanged, path) || by.Upload != 0 && commit.Resent.MayHave(path, size, by.Upload)
	}
	if names(c.at) {
		return true, nil
	}
	for _, id := range []gitobj.Oid{writer.ID, c.at.ID} {
		if history, err := c.historyOf(id); err != nil || slices.ContainsFunc(history, names) {
			return err == nil, err
		}
	}
	return false, nil
}

// Replaced also adds the commit that wrote the earlier version to those that Named knows.
func (c *candidate) Replaced(name string) (none checkpoint.Age, _ error) {
	writer, exists := c.wrote[c.files[name].Written]
	if !exists {
		return none, nil
	}
	history, err := c.historyOf(writer.ID)
	if err != nil || len(history) < 2 {
		return none, err
	}
	e, err := c.reader.Stat(history[1], name)
	if catalog.CodeOf(err) != "" || err == nil && !e.IsFile() {
		return none, nil
	} else if err != nil {
		return none, err
	}
	earlier := map[string]checkpoint.Age{name: {Written: e.Seq, Size: e.Size}}
	commits, err := noteUploads(c.reader, c.at, earlier)
	maps.Copy(c.wrote, commits)
	return earlier[name], err
}

func (c *candidate) Converted(safetensors, archives []string, configured bool) (bool, error) {
	safe, err := c.open(safetensors...)
	if err != nil {
		return false, err
	}
	others, err := c.open(archives...)
	if err != nil {
		return false, err
	}
	return examine.SameModel(c.reader.Request.Context(), safe, others, configured)
}

func (c *candidate) Tensors(name string) ([]string, error) {
	file, err := c.open(name)
	if err != nil {
		return nil, err
	}
	return examine.TensorNames(c.reader.Request.Context(), file[0], checkpoint.IsSafetensors(name))
}

func (c *candidate) IsProgram(name string) (bool, error) {
	file, err := c.open(name)
	if err != nil {
		return false, err
	}
	return examine.IsProgram(c.reader.Request.Context(), file[0])
}

func (c *candidate) IsTrainingState(name string) (bool, error) {
	file, err := c.open(name)
	if err != nil {
		return false, err
	}
	return examine.IsTrainingState(c.reader.Request.Context(), file[0])
}

func (c *candidate) open(paths ...string) (all []examine.Weights, _ error) {
	for _, path := range paths {
		e, err := c.reader.Stat(c.at, path)
		if err != nil {
			return nil, err
		}
		send, err := c.reader.Open(e)
		if err != nil {
			return nil, err
		}
		all = append(all, examine.Weights{Size: e.Size, Send: send})
	}
	return all, nil
}
