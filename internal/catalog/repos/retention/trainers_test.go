package retention_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/retention"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
	"granary/test/trainer"
)

// trained is a repository under a rule, in which a cleanup pass follows every commit.
type trained struct {
	*catalogtest.Rig
	repo   catalog.RepoID
	rule   policies.Rule
	sums   map[uint64]catalog.SHA256   // by seed
	wholes map[string][][]trainer.File // each branch's whole checkpoints, the oldest first
}

func newTrained(t *testing.T, last int) *trained { return newTrainedAt(t, catalog.Latest, last) }

func newTrainedAt(t *testing.T, version catalog.Version, last int) *trained {
	r := catalogtest.NewAt(t, version)
	w := &trained{r, r.NewRepo("admin/run"), policies.Rule{Last: last}, map[uint64]catalog.SHA256{}, map[string][][]trainer.File{}}
	catalogtest.Do(r, policies.SetRule{User: r.Admin, Repo: w.repo, Rule: &w.rule})
	return w
}

func (w *trained) commit(branch string, c trainer.Commit) {
	cmd := committing.MakeCommit{User: w.Admin, Repo: w.repo, Rev: branch, Summary: c.Summary}
	if c.Announces != nil {
		announce(w.Rig, w.repo, branch, c.Announces)
	}
	if c.IsAnnounced {
		cmd.Stage = committing.AsAnnounced
	}
	for _, path := range c.Delete {
		cmd.Changes = append(cmd.Changes, trees.Change{Path: path})
	}
	for _, f := range c.Add {
		kind := trees.Large
		if f.IsRegular() {
			kind = trees.Inline
		}
		change := w.Put(w.repo, f.Path, kind, string(f.Bytes()))
		cmd.Changes, w.sums[f.Seed] = append(cmd.Changes, change), change.SHA256
	}
	catalogtest.Do(w.Rig, cmd)
	if c.Whole != nil {
		w.wholes[branch] = append(w.wholes[branch], c.Whole)
	}
	w.expire()
}

func (w *trained) expire() {
	repo, _ := repos.ByID(w.View(), w.repo)
	step := purging.Expire{Repo: w.repo, Rule: w.rule, Checked: w.View().Meta().LastCommand}
	for _, f := range must.Get(retention.Expiry{Rule: w.rule, Now: w.Now}.Plan(w.T.Context(), w.View(), repo)) {
		step.SHA256s = append(step.SHA256s, f.SHA256)
	}
	catalogtest.Do(w.Rig, step)
}

func (w *trained) isRemoved(f trainer.File) bool {
	return !f.IsRegular() && !files.IsCommitted(w.View(), w.repo, w.sums[f.Seed])
}

// hasLastCheckpoints reports whether the rule's promise holds for a branch.
func (w *trained) hasLastCheckpoints(branch string) bool {
	wholes := w.wholes[branch]
	return !slices.ContainsFunc(slices.Concat(wholes[max(len(wholes)-w.rule.Last, 0):]...), w.isRemoved)
}

func TestGeneratedTrainersKeepTheirLastWholeCheckpoints(t *testing.T) {
	checkTrainers(t, trainer.Draw, 1083, 2834) // These two reshard in the middle of a crash loop.
}

func TestDeceptiveTrainersKeepTheirLastWholeCheckpoints(t *testing.T) {
	checkTrainers(t, trainer.DrawDeceptive)
}

func TestTrainersThatLookHealthyKeepTheirLastWholeCheckpoints(t *testing.T) {
	checkTrainers(t, trainer.DrawUnknowable)
}

// versionFor has a third of the jobs write the history of an earlier release, whose commits declare nothing.
func versionFor(seed uint64) catalog.Version {
	if seed%3 == 2 {
		return catalog.V7
	}
	return catalog.Latest
}

func checkTrainers(t *testing.T, draw func(*rand.Rand) trainer.Job, seeds ...uint64) {
	for seed := range uint64(200) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 0))
			job, w := draw(rng), newTrainedAt(t, versionFor(seed), 1+rng.IntN(3))
			job.Notes = seed%4 != 0
			// A commit with all the files of the last checkpoint declares one, so a job that dies after it cannot be told from a sound one.
			job.FileByFile = job.FileByFile || job.GrowsDying && versionFor(seed) == catalog.Latest
			commits := job.Run(rng, 16)
			// In half the runs the job moves to a branch of its own, and another job takes main over.
			branch, fork := "main", rng.IntN(2*len(commits))
			var other []trainer.Commit
			for i, c := range commits {
				if i == fork {
					branch, other = "run", trainer.Job{Layout: trainer.InPlace, Shards: job.Shards}.Run(rng, 5)
					catalogtest.Do(w.Rig, branching.CreateRef{User: w.Admin, Repo: w.repo, Name: branch})
					w.wholes[branch], w.wholes["main"] = w.wholes["main"], nil
				}
				if wholes := w.wholes[branch]; job.Grows && versionFor(seed) == catalog.Latest && len(wholes) > 0 && len(c.Whole) > len(wholes[0]) {
					w.wholes[branch] = nil // From now on, a dying upload may have all that those had.
				}
				w.commit(branch, c)
				if len(other) > 0 {
					w.commit("main", other[0])
					other = other[1:]
				}
				if !w.hasLastCheckpoints(branch) || !w.hasLastCheckpoints("main") {
					t.Fatalf("after commit %d of %+v, one of the last %d checkpoints is not whole", i, job, w.rule.Last)
				}
			}
		})
	}
}

func TestJobsThatChangeLittleGiveTheirSpaceBack(t *testing.T) {
	rng := func() *rand.Rand { return rand.New(rand.NewPCG(1, 0)) }
	base := trainer.File{Path: "base.safetensors", Seed: 1000, Size: 500_000}
	adapters := []trainer.Commit{{Summary: "Upload", Add: []trainer.File{base}}}
	for seed := range uint64(50) {
		adapter := trainer.File{Path: "adapter.safetensors", Seed: seed, Size: base.Size / 50}
		adapters = append(adapters, trainer.Commit{Summary: "Upload", Add: []trainer.File{adapter}, Whole: []trainer.File{base, adapter}})
	}
	for name, c := range map[string]struct {
		commits []trainer.Commit
		most    int
	}{
		"some of 4 shards":          {trainer.FineTune(rng(), 4, 320, 50), 2},
		"a Trainer that is resumed": {trainer.Resumed(rng(), 6, 5), 3},
		"Orbax":                     {trainer.Orbax(rng(), 24), 5},
		"an adapter":                {adapters, 6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTrained(t, 1)
			for _, commit := range c.commits {
				w.commit("main", commit)
			}
			left := slices.DeleteFunc(w.wholes["main"], func(files []trainer.File) bool { return slices.ContainsFunc(files, w.isRemoved) })
			if len(left) < 1 || len(left) > c.most {
				t.Errorf("%d checkpoints are left, want 1 to %d", len(left), c.most)
			}
		})
	}
}

func TestSteadyTrainersGiveTheirSpaceBack(t *testing.T) {
	for name, c := range map[string]struct {
		job        trainer.Job
		last, most int // checkpoints of which anything but a frozen shard is left
	}{
		"one commit each":            {trainer.Job{Layout: trainer.InPlace, Shards: 3}, 1, 1},
		"with logs and samples":      {trainer.Job{Layout: trainer.InPlace, Shards: 3, Optimizer: true, Logs: true, Samples: true}, 2, 2},
		"with renames":               {trainer.Job{Layout: trainer.InPlace, Shards: 3, Renames: true, Notes: true}, 2, 4},
		"split by the stock client":  {trainer.Job{Layout: trainer.InPlace, Shards: 4, Split: true, Parts: true}, 1, 1},
		"a frozen shard":             {trainer.Job{Layout: trainer.InPlace, Shards: 3, Frozen: true}, 1, 2},
		"a folder for each step":     {trainer.Job{Layout: trainer.StepFolders, Window: 1, Shards: 3, Split: true, Parts: true}, 2, 2},
		"a name for each step":       {trainer.Job{Layout: "%[2]s_step%[1]s.pt", Window: 1, Shards: 1}, 2, 2},
		"a window of three steps":    {trainer.Job{Layout: trainer.StepFolders, Window: 3, Shards: 2}, 2, 4},
		"deleted after the upload":   {trainer.Job{Layout: trainer.StepFolders, Rotation: trainer.AfterUpload, Window: 1, Shards: 2}, 3, 4},
		"a crash now and then":       {trainer.Job{Layout: trainer.InPlace, Shards: 4, Split: true, Parts: true, Crashes: true}, 2, 9},
		"a change in the shard size": {trainer.Job{Layout: trainer.InPlace, Shards: 2, Reshards: true}, 2, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTrained(t, c.last)
			for _, commit := range c.job.Run(rand.New(rand.NewPCG(1, 0)), 50) {
				w.commit("main", commit)
			}
			left := slices.DeleteFunc(w.wholes["main"], func(files []trainer.File) bool {
				if c.job.Frozen {
					files = files[:len(files)-1]
				}
				return !slices.ContainsFunc(files, func(f trainer.File) bool { return !w.isRemoved(f) })
			})
			if len(left) < c.last || len(left) > c.most {
				t.Errorf("files of %d checkpoints are left, want %d to %d", len(left), c.last, c.most)
			}
		})
	}
}

// The last piece has only a shard that the branch has already, so it brings no new file, like the commit after it.
func TestACheckpointThatEndsWithAFrozenShardKeepsItsLog(t *testing.T) {
	w := newTrained(t, 1)
	file := func(path string, seed uint64) trainer.File { return trainer.File{Path: path, Seed: seed, Size: 1000} }
	log := file("events.out.tfevents.0", 1)
	for _, files := range [][]trainer.File{
		{file("a_0.pt", 2), file("frozen_0.pt", 3)},
		{file("a_100.pt", 4)},
		{log},
		{file("frozen_100.pt", 3)},
		{file(log.Path, 5), file("index.json", 6)},
	} {
		w.commit("main", trainer.Commit{Summary: "Upload", Add: files})
	}
	if w.isRemoved(log) {
		t.Error("the commit that completed the last checkpoint cannot be downloaded")
	}
}
