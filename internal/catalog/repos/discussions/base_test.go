package discussions_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/trees"
)

func TestAMergeLeavesOutNothingThatItsPullRequestStartedFrom(t *testing.T) {
	for _, squashed := range []bool{false, true} {
		r := catalogtest.New(t)
		repo := r.NewRepo("admin/model")
		commit := func(path, content string, pull bool, parent string) committing.Committed {
			return catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: content, NewPull: pull, Parent: parent,
				Changes: []trees.Change{r.Put(repo, path, trees.Inline, content)}})
		}
		merge := func(pull committing.Committed) discussions.Merge {
			return discussions.Merge{User: r.Admin, Repo: repo, Num: pull.Pull}
		}
		old := commit("weights", "old", false, "")
		first := commit("weights", "new", true, "")
		second := commit("config", "new", true, first.ID.String())
		commit("log", "the branch moves on", false, "")
		apart := commit("card", "from an earlier commit of the branch", true, old.ID.String())
		if squashed {
			catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "main", Summary: "squash"})
		}

		catalogtest.Refuses(r, catalog.Exists, merge(second))
		catalogtest.Do(r, merge(first))
		commit("weights", "newer", false, "")
		catalogtest.Do(r, merge(second))
		catalogtest.Do(r, merge(apart))
	}
}

// history is a repository in which a test makes commits, pull requests, moves and squashes.
type history struct {
	*catalogtest.Rig
	repo catalog.RepoID
}

// put commits a file, or deletes it if there is no content.
func (h history) put(c committing.MakeCommit, path, content string) committing.Committed {
	c.User, c.Repo, c.Summary, c.Changes = h.Admin, h.repo, path, []trees.Change{{Path: path}}
	if content != "" {
		c.Changes[0] = h.Put(h.repo, path, trees.Inline, content)
	}
	return catalogtest.Do(h.Rig, c)
}

func (h history) commit(path, content string) string {
	return h.put(committing.MakeCommit{}, path, content).ID.String()
}

func (h history) propose(parent, path string) committing.Committed {
	return h.put(committing.MakeCommit{NewPull: true, Parent: parent}, path, "proposed")
}

func (h history) move(branch, to string) {
	catalogtest.Do(h.Rig, branching.SetBranch{User: h.Admin, Repo: h.repo, Name: branch, From: to, Overwrite: true})
}

func (h history) squash() {
	catalogtest.Do(h.Rig, branching.Squash{User: h.Admin, Repo: h.repo, Branch: "main", Summary: "squash"})
}

func (h history) merge(pull committing.Committed) discussions.Merge {
	return discussions.Merge{User: h.Admin, Repo: h.repo, Num: pull.Pull}
}

// In each case the last pull request starts from a commit that writes the file at path.
var startingPoints = map[string]struct {
	arrived bool
	prepare func(h history, path string) committing.Committed
}{
	"on the branch": {true, func(h history, path string) committing.Committed {
		h.commit(path, "new")
		return h.propose("", "weights")
	}},
	"rolled back": {false, func(h history, path string) committing.Committed {
		good := h.commit("log", "good")
		h.commit(path, "new")
		defer h.move("main", good)
		return h.propose("", "weights")
	}},
	"squashed and rolled back": {false, func(h history, path string) committing.Committed {
		h.move("good", "main")
		h.commit(path, "new")
		h.squash()
		defer h.move("main", "good")
		return h.propose("", "weights")
	}},
	"a squash that was taken back": {true, func(h history, path string) committing.Committed {
		h.move("good", h.commit(path, "new"))
		h.squash()
		defer h.move("main", "good")
		return h.propose("", "weights")
	}},
	"on another branch": {false, func(h history, path string) committing.Committed {
		h.move("dev", "main")
		return h.propose(h.put(committing.MakeCommit{Rev: "dev"}, path, "new").ID.String(), "weights")
	}},
	"only proposed": {false, func(h history, path string) committing.Committed {
		return h.propose(h.propose("", path).ID.String(), "weights")
	}},
	"proposed, and the branch was moved there": {true, func(h history, path string) committing.Committed {
		h.move("main", h.propose("", path).ID.String())
		return h.propose("", "weights")
	}},
	"merged": {true, func(h history, path string) committing.Committed {
		first := h.propose("", path)
		defer catalogtest.Do(h.Rig, h.merge(first))
		return h.propose(first.ID.String(), "weights")
	}},
	"merged and rolled back": {false, func(h history, path string) committing.Committed {
		good, first := h.commit("log", "good"), h.propose("", path)
		second := h.propose(first.ID.String(), "weights")
		catalogtest.Do(h.Rig, h.merge(first))
		h.move("main", good)
		return second
	}},
}

func TestSquashesDoNotChangeWhetherAPullRequestCanBeMerged(t *testing.T) {
	for name, start := range startingPoints {
		for _, path := range []string{"config", "added"} {
			for _, later := range []string{"", "later"} {
				for squashes := range 3 {
					t.Run(fmt.Sprintf("%s/%s/%q/%d", name, path, later, squashes), func(t *testing.T) {
						h := history{Rig: catalogtest.New(t)}
						h.repo = h.NewRepo("admin/model")
						h.commit("config", "old")
						pull := start.prepare(h, path)
						if start.arrived || later != "" {
							h.commit(path, later)
						}
						for i := range squashes {
							h.squash()
							h.commit("log", fmt.Sprint(i))
						}
						h.expect(start.arrived, pull)
					})
				}
			}
		}
	}
}

func TestTheFilesDecideBehindASquashOfAnEarlierVersion(t *testing.T) {
	for name, start := range startingPoints {
		t.Run(name, func(t *testing.T) {
			h := history{Rig: catalogtest.NewAt(t, catalog.V6)}
			h.repo = h.NewRepo("admin/model")
			h.commit("config", "old")
			pull := start.prepare(h, "config")
			if start.arrived {
				h.commit("config", "later")
			}
			h.squash()
			catalogtest.Do(h.Rig, catalog.RaiseVersion{To: catalog.V7})
			h.expect(start.arrived, pull)
		})
	}
}

func TestASquashOfAnotherBranchHidesNoDeletion(t *testing.T) {
	for name, c := range map[string]struct {
		steps  string // what happens after dev has left main. The pull request starts from dev.
		merges bool
	}{
		"deleted":                          {"delete", false},
		"deleted and squashed":             {"delete squash-dev", false},
		"squashed twice":                   {"delete squash-dev squash-dev", false},
		"main has written it again":        {"delete rewrite squash-dev", false},
		"main was squashed too":            {"delete squash-dev add squash-main", false},
		"main was squashed at the fork":    {"delete squash-dev squash-main add", false},
		"main has deleted it too":          {"delete add follow squash-dev", true},
		"it did so after its own squash":   {"delete squash-main add follow squash-dev", true},
		"nothing was deleted":              {"add squash-dev", true},
		"nothing, and both were squashed":  {"add squash-dev squash-main", true},
		"nothing, and main has deleted it": {"follow squash-dev squash-main", true},
	} {
		t.Run(name, func(t *testing.T) {
			h := history{Rig: catalogtest.New(t)}
			h.repo = h.NewRepo("admin/model")
			dev := h.commit("adapter", "tuned")
			h.move("dev", "main")
			for step := range strings.FieldsSeq(c.steps) {
				switch step {
				case "delete":
					dev = h.put(committing.MakeCommit{Rev: "dev"}, "adapter", "").ID.String()
				case "squash-dev":
					dev = catalogtest.Do(h.Rig, branching.Squash{User: h.Admin, Repo: h.repo, Branch: "dev", Summary: "squash " + dev}).String()
				case "squash-main":
					h.squash()
				case "add":
					h.commit("log", "added")
				case "rewrite":
					h.commit("adapter", "tuned again")
				case "follow":
					h.commit("adapter", "")
				}
			}
			h.expect(c.merges, h.propose(dev, "weights"))
		})
	}
}

// squashLong squashes main after more turns with another branch than a squash records.
func (h history) squashLong() {
	h.move("other", "main")
	for turn := range 260 {
		h.commit("log", fmt.Sprint(turn))
		h.put(committing.MakeCommit{Rev: "other"}, "log", fmt.Sprint("other ", turn))
	}
	h.squash()
}

func TestAFileThatNeverArrivedStopsAMergeBehindALongSquash(t *testing.T) {
	for name, start := range startingPoints {
		t.Run(name, func(t *testing.T) {
			h := history{Rig: catalogtest.New(t)}
			h.repo = h.NewRepo("admin/model")
			h.commit("config", "old")
			pull := start.prepare(h, "added")
			h.squashLong()
			h.expect(start.arrived, pull)
		})
	}
}

func TestAPullRequestFromTheHeadOutlastsDeletionsAndAnySquash(t *testing.T) {
	for _, version := range []catalog.Version{catalog.V6, catalog.V7} {
		h := history{Rig: catalogtest.NewAt(t, version)}
		h.repo = h.NewRepo("admin/model")
		first := h.commit("step-1", "weights")
		if version == catalog.V7 {
			h.commit("step-1", "bad weights")
			h.move("main", first)
		}
		pull := h.propose("", "card")
		h.commit("step-2", "weights")
		h.commit("step-1", "")
		h.squashLong()
		if version == catalog.V6 {
			catalogtest.Do(h.Rig, catalog.RaiseVersion{To: catalog.V7})
		}
		h.expect(true, pull)
	}
}

func TestARollbackStopsAMergeBehindASquashOfAnEarlierVersion(t *testing.T) {
	h := history{Rig: catalogtest.NewAt(t, catalog.V6)}
	h.repo = h.NewRepo("admin/model")
	good := h.commit("log", "good")
	h.commit("tokenizer", "new")
	h.commit("log", "bad")
	pull := h.propose("", "weights")
	h.move("main", good)
	h.commit("log", "later")
	h.squash()
	catalogtest.Do(h.Rig, catalog.RaiseVersion{To: catalog.V7})
	h.expect(false, pull)
}

func (h history) expect(merges bool, pull committing.Committed) {
	if merges {
		catalogtest.Do(h.Rig, h.merge(pull))
	} else {
		catalogtest.Refuses(h.Rig, catalog.Exists, h.merge(pull))
	}
}
