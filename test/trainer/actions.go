package trainer

// This file plays a project. It knows which checkpoints are good from what it did to them, and never from names or bytes.

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
)

// Action is one command of a job: a tag, a release, or else an upload.
type Action struct {
	Tag, Release string

	Parts  [][]Written // each rank's files
	Delete []string    // prefixes of the paths that go, unless this upload has them
	Step   string      // the name under which granary push sends the parts. It is empty for hf upload.
	Rerun  bool        // the step has been committed before, so nothing may change

	// Good lists what a user can ask for once this action is done.
	Good []Series
}

// Series is those checkpoints of one model that load, or those that resume. The oldest is first.
type Series struct {
	Name        string
	Checkpoints []Checkpoint
}

// Checkpoint has the files that one step needs to load, or to resume. The first of them changes with every save.
type Checkpoint struct {
	Step  int
	Files []Written
}

// String implements fmt.Stringer.
func (a Action) String() string {
	text := "hf upload"
	switch {
	case a.Tag != "":
		return "tag " + a.Tag
	case a.Release != "":
		return "release " + a.Release
	case a.Step != "":
		text = "push --step " + a.Step
	}
	for _, prefix := range a.Delete {
		text += " --delete " + prefix + "*"
	}
	for _, f := range slices.Concat(a.Parts...) {
		text += " " + f.Path + "@" + f.Note
	}
	return text
}

// Deletes reports whether the upload's patterns match a path.
func (a Action) Deletes(name string) bool {
	return slices.ContainsFunc(a.Delete, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

const shardSize = 5000

// play is a project under way.
type play struct {
	actions []Action
	branch  map[string]Written
	jobs    []*job
}

// job is one model's training under way.
type job struct {
	Model
	step           int
	folders        []string        // of the steps that the branch holds, the oldest first
	flawed         map[string]bool // by folder, whether its last save went wrong
	loads, resumes Series
}

// Actions returns the project's commands in order.
func (p Project) Actions() []Action {
	pl := play{branch: map[string]Written{}}
	for i, m := range p.Models {
		pl.jobs = append(pl.jobs, &job{Model: m, flawed: map[string]bool{},
			loads: Series{Name: fmt.Sprintf("model %d that load", i)}, resumes: Series{Name: fmt.Sprintf("model %d that resume", i)}})
	}
	for i, s := range p.Saves {
		pl.save(pl.jobs[s.Model], s, fmt.Sprintf("%02d", i))
	}
	return pl.actions
}

func (pl *play) save(j *job, s Save, note string) {
	// Each choice has its own stream, so that dropping one event does not change another.
	chance := func(choice uint64) *rand.Rand { return rand.New(rand.NewPCG(s.Seed, choice)) }
	j.step++
	weights, state := j.writeRanks(j.Weights, note, shardSize), j.writeRanks(j.State, note, 2*shardSize)
	if j.Frozen != "" {
		frozen := write(j.Frozen, "frozen", 4*shardSize, nil)
		frozen.Path = j.folder() + j.Frozen
		weights[0] = append(weights[0], frozen)
	}
	if s.NoState {
		state = nil
	}
	ranks := slices.Concat(weights, state)
	toLoad, toResume := slices.Concat(weights...), slices.Concat(ranks...)
	awaited := map[*Series][]Written{&j.loads: toLoad}
	if !s.NoState {
		awaited[&j.resumes] = toResume
	}

	if s.Cut {
		rng := chance(0)
		files := pick(rng, ranks...)
		i := rng.IntN(len(files))
		files[i] = files[i].cut(pick(rng, 10, 50, 95, 99))
	}
	if s.Lacks {
		rng := chance(1)
		rank := rng.IntN(len(ranks))
		i := rng.IntN(len(ranks[rank]))
		ranks[rank] = slices.Delete(ranks[rank], i, i+1)
	}
	uploads := j.uploads(chance(2), ranks[:len(weights)], ranks[len(weights):])
	if s.Dies {
		uploads = uploads[:chance(3).IntN(len(uploads))]
	}
	for i, parts := range uploads {
		a := Action{Parts: parts}
		if i == 0 {
			a.Delete = j.rotate()
		}
		pl.upload(j, a, awaited)
		j.flawed[j.folder()] = !pl.has(toResume)
	}

	mark := func(name string) {
		if s.Tag && pl.has(toResume) {
			pl.do(Action{Tag: name})
		}
		if s.Release && pl.has(toResume) && !slices.ContainsFunc(pl.jobs, (*job).holdsAFlaw) {
			pl.do(Action{Release: fmt.Sprint("prod", s.Model)})
		}
	}
	mark("saved" + note)
	if s.Result && !s.Dies {
		rng := chance(4)
		files := []Written{write(j.folder()+j.Result, note, pick(rng, shardSize/8, shardSize), nil)}
		if rng.IntN(2) == 0 {
			files = append(files, slices.Concat(ranks...)...)
		}
		pl.upload(j, Action{Parts: [][]Written{files}}, nil)
		mark("evaluated" + note)
	}
	if s.Rerun {
		pl.rerun(chance(5))
	}
	if good := j.resumes.Checkpoints; s.Dies && len(good) > 0 {
		j.step = good[len(good)-1].Step
	}
}

// upload sends some files, and adds a checkpoint to each series whose awaited files are then all in the branch.
func (pl *play) upload(j *job, a Action, awaited map[*Series][]Written) {
	a.Parts = slices.DeleteFunc(slices.Clone(a.Parts), func(files []Written) bool { return len(files) == 0 })
	if len(a.Parts) == 0 && len(a.Delete) == 0 {
		return
	} else if j.Pushes && len(a.Parts) > 0 { // Only the stock client can just delete.
		a.Step = fmt.Sprint(len(pl.actions))
	}
	maps.DeleteFunc(pl.branch, func(name string, _ Written) bool { return a.Deletes(name) })
	for _, f := range slices.Concat(a.Parts...) {
		pl.branch[f.Path] = f
	}
	for series, files := range awaited {
		if pl.has(files) {
			// A step's folder that is written again after a death is still one checkpoint.
			others := slices.DeleteFunc(slices.Clone(series.Checkpoints), func(c Checkpoint) bool { return j.StepFolder != "" && c.Step == j.step })
			series.Checkpoints = append(others, Checkpoint{j.step, files})
			delete(awaited, series)
		}
	}
	pl.do(a)
}

// rerun repeats a push of several ranks. A push of one has no name, so running it again would be a new push.
func (pl *play) rerun(rng *rand.Rand) {
	named := slices.DeleteFunc(slices.Clone(pl.actions), func(a Action) bool { return a.Step == "" || len(a.Parts) == 1 })
	if len(named) > 0 {
		a := pick(rng, named...)
		a.Rerun = true
		pl.do(a)
	}
}

func (pl *play) do(a Action) {
	a.Good = nil
	for _, j := range pl.jobs {
		a.Good = append(a.Good, j.loads, j.resumes)
	}
	pl.actions = append(pl.actions, a)
}

func (pl *play) has(files []Written) bool {
	return !slices.ContainsFunc(files, func(f Written) bool { return pl.branch[f.Path].Content != f.Content })
}

func (j *job) folder() string {
	if j.StepFolder == "" {
		return j.Folder
	}
	return j.Folder + fmt.Sprintf(j.StepFolder, j.step)
}

func (j *job) holdsAFlaw() bool {
	return slices.ContainsFunc(j.folders, func(folder string) bool { return j.flawed[folder] })
}

func (j *job) writeRanks(ranks []string, note string, size int) [][]Written {
	var shards []string
	for name := range strings.FieldsSeq(strings.Join(ranks, " ")) {
		if ending := path.Ext(name); ending != ".json" && ending != ".metadata" {
			shards = append(shards, path.Base(name))
		}
	}
	files := make([][]Written, len(ranks))
	for rank, names := range ranks {
		for name := range strings.FieldsSeq(names) {
			files[rank] = append(files[rank], write(j.folder()+name, note, size, shards))
		}
	}
	return files
}

// uploads divides the ranks' files among uploads, each of which is a list of parts.
func (j *job) uploads(rng *rand.Rand, weights, state [][]Written) (uploads [][][]Written) {
	stages := [][][]Written{weights, state}
	switch {
	case j.Timing == WithWeights || len(state) == 0:
		together := slices.Clone(weights)
		for rank, files := range state {
			together[rank] = slices.Concat(together[rank], files)
		}
		stages = [][][]Written{together}
	case j.Timing == BeforeWeights:
		slices.Reverse(stages)
	}
	if !j.RanksApart {
		return stages
	}
	for _, parts := range stages {
		for _, rank := range rng.Perm(len(parts)) {
			uploads = append(uploads, parts[rank:rank+1])
		}
	}
	return uploads
}

// rotate adds this step's folder to the window, and returns what the upload is to delete.
func (j *job) rotate() (prefixes []string) {
	held := append(slices.DeleteFunc(slices.Clone(j.folders), func(folder string) bool { return folder == j.folder() }), j.folder())
	old := max(len(held)-j.Window, 0)
	prefixes, j.folders = held[:old], held[old:]
	if j.DeletesAll {
		return []string{""}
	}
	return prefixes
}
