package trainer

// This file draws projects, in which several models share a branch. actions.go turns them into what a hub sees.

import (
	"math/rand/v2"
	"slices"
)

// Project is a few models, and what happens each time that one of them is saved. Any of its saves can be left out.
type Project struct {
	Models []Model
	Saves  []Save
}

// Timing is when a job sends its optimizer's state.
type Timing int

// The timings.
const (
	WithWeights Timing = iota
	AfterWeights
	BeforeWeights
)

// Model is the habits of the job that trains one model or adapter.
type Model struct {
	Format
	Folder     string
	StepFolder string // the format of a step's folder, or empty if files are overwritten
	Window     int    // how many steps' folders the branch holds at once
	Timing     Timing
	Result     string // the name of the file that its evaluations write

	Pushes     bool // it uses granary push, and not hf upload
	RanksApart bool // each rank makes its own commit
	DeletesAll bool // each save begins with --delete '*', which also takes the other models from the branch
}

// Save is one checkpoint, and what becomes of it.
type Save struct {
	Model int
	Seed  uint64 // chooses the order of its ranks, and the file or upload that a mishap strikes

	NoState bool
	Cut     bool // a file was not written to its end
	Lacks   bool // a file was not written at all
	Dies    bool // the last uploads are never made, and the job resumes from its last checkpoint that allows it
	Result  bool // an evaluation follows, whose result is sent alone or with the whole folder
	Rerun   bool // the ranks of an earlier push are then run again
	Tag     bool // it is tagged if it is whole, and so is its result
	Release bool // it is released if the whole branch is fit for that
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// DrawProject picks a project of so many saves at random.
func DrawProject(rng *rand.Rand, saves int) (p Project) {
	oneIn := func(n int) bool { return rng.IntN(n) == 0 }
	folders := pick(rng,
		[]string{"", "", ""}, []string{"", "lora/", "critic/"}, []string{"actor/", "critic/", "reward/"}, []string{"41/", "42/", "43/"},
		[]string{"7b/", "13b/", "70b/"}, []string{"3f2a9c0d1e4b5a67/", "8b1d7e6f0a2c4d93/", "c5e0f1a2b3d49786/"})
	for i := range 1 + rng.IntN(3) {
		m := Model{
			Format: pick(rng, formats...), Folder: folders[i], Window: pick(rng, 1, 1, 2),
			StepFolder: pick(rng, "", "", "", "checkpoint-%d00/", "global_step%d/", "%d00/", "epoch=%d-loss=0.%[1]d1/"),
			Timing:     pick(rng, WithWeights, WithWeights, AfterWeights, BeforeWeights), Result: pick(rng, "predictions.npz", "sample.mp4", "embeddings.pt"),
			Pushes: !oneIn(3), RanksApart: oneIn(4), DeletesAll: oneIn(5),
		}
		if i > 0 && m.Folder != "" && oneIn(2) { // One script trains both.
			m = p.Models[0]
			m.Folder = folders[i]
		}
		if m.Folder == "" && folders[1] == "" { // Models that share a folder have different files, and delete no folders.
			m.Format, m.StepFolder = []Format{formats[0], formats[1], pick(rng, formats[3:]...)}[i], ""
		}
		p.Models = append(p.Models, m)
	}
	// Most projects never meet a given event, and some meet it many times in a row.
	event := func() func() bool {
		odds := pick(rng, 0, 0, 0.2, 0.6)
		return func() bool { return rng.Float64() < odds }
	}
	noState, cut, lacks, dies, result, rerun, tag, release := event(), event(), event(), event(), event(), event(), event(), event()
	stateless, calm, model := oneIn(4), rng.IntN(saves), 0
	for i := range saves {
		if oneIn(2) {
			model = rng.IntN(len(p.Models))
		}
		s := Save{Model: model, Seed: rng.Uint64(), NoState: stateless || noState(), Result: result(), Rerun: rerun(), Tag: tag(), Release: release()}
		if i >= calm {
			s.Cut, s.Lacks, s.Dies = cut(), lacks(), dies()
		}
		p.Saves = append(p.Saves, s)
	}
	return p
}

// DrawWholePushes picks a project with one model, each of whose checkpoints is one whole push that replaces the last.
func DrawWholePushes(rng *rand.Rand, saves int) Project {
	p := DrawProject(rng, saves)
	m := p.Models[0]
	m.Pushes, m.RanksApart, m.Timing, m.Window = true, false, WithWeights, 1
	if m.StepFolder == "%d00/" { // A bare number names no step.
		m.StepFolder = "step-%d00/"
	}
	p.Models = []Model{m}
	for i, s := range p.Saves {
		p.Saves[i] = Save{Seed: s.Seed, NoState: p.Saves[0].NoState, Rerun: s.Rerun, Tag: s.Tag, Release: s.Release}
	}
	return p
}

// Shrink returns a project that still fails, and from which no one save, event or habit can be dropped.
func (p Project) Shrink(fails func(Project) bool) Project {
	p = Project{slices.Clone(p.Models), slices.Clone(p.Saves)}
	for i := len(p.Saves) - 1; i >= 0; i-- {
		if shorter := (Project{p.Models, slices.Concat(p.Saves[:i], p.Saves[i+1:])}); fails(shorter) {
			return shorter.Shrink(fails)
		}
	}
	var switches []*bool
	for i := range p.Saves {
		s := &p.Saves[i]
		switches = append(switches, &s.Cut, &s.Lacks, &s.Dies, &s.Result, &s.Rerun, &s.Tag, &s.Release)
	}
	for i := range p.Models {
		switches = append(switches, &p.Models[i].RanksApart, &p.Models[i].DeletesAll)
	}
	for _, on := range slices.DeleteFunc(switches, func(on *bool) bool { return !*on }) {
		*on = false
		if fails(p) {
			return p.Shrink(fails)
		}
		*on = true
	}
	return p
}
