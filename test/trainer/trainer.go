// Package trainer makes up the commits of training jobs, and says which of them complete a checkpoint.
// The hub is never told that, so tests of retention use it as the truth.
package trainer

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
)

// File is a large file, unless it is an index or a note. Two files have the same bytes if they have the same Seed.
type File struct {
	Path string
	Seed uint64
	Size int
}

// IsIndex reports whether it is the regular file that lists a checkpoint's shards.
func (f File) IsIndex() bool { return path.Base(f.Path) == indexName }

// IsRegular reports whether retention can never take it.
func (f File) IsRegular() bool { return f.IsIndex() || f.Path == noteName }

// Bytes is the file's content.
func (f File) Bytes() []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], f.Seed)
	content := make([]byte, f.Size)
	_, _ = rand.NewChaCha8(seed).Read(content) // It cannot fail.
	return content
}

// Commit deletes some paths and then adds some files.
type Commit struct {
	Summary string
	Delete  []string
	Add     []File
	// Whole lists the files of the checkpoint that this commit completes, if it completes one.
	Whole []File
	// Announces lists all the paths of the upload that this commit begins, if the stock client sends that in parts.
	Announces   []string
	IsAnnounced bool // it is one of those parts
}

// Layout is the format of a file's path, given the step and the name of a part.
type Layout string

// The layouts.
const (
	InPlace     Layout = "%.0s%s.safetensors"
	StepFolders Layout = "checkpoint-%s/%s.safetensors"
	RankFolders Layout = "%s/%s/state.pt"
	StepNames   Layout = "%[2]s_%[1]s.pt"
)

// Rotation is when a job deletes its old checkpoints.
type Rotation int

// The rotations.
const (
	WithFirstCommit Rotation = iota // as the stock client's delete_patterns does
	BeforeUpload                    // in a commit of its own
	AfterUpload                     // once the new checkpoint is whole
)

// Job is the habits of one training job.
type Job struct {
	Layout   Layout
	Rotation Rotation
	Window   int // how many steps the branch holds at once, unless the layout is InPlace
	Shards   int

	Split     bool // an upload takes several commits
	Parts     bool // and they are announced and numbered as the stock client does that
	Crashes   bool // some uploads die, often several in a row, after the same commit or different ones
	Optimizer bool // each checkpoint also has a larger file and a tiny one
	Frozen    bool // one shard never changes
	Logs      bool // a tiny log is committed at any time, and has a new name after each crash
	Samples   bool // each upload adds a tiny file that stays
	Renames   bool // a whole checkpoint is moved away and back
	Reshards  bool // the number of shards changes once
	Reverts   bool // an earlier checkpoint is uploaded again
	Notes     bool // each commit but a log's also writes a small regular file

	Scatters bool // a dying upload commits any of its files in any order, while a whole one is one commit or has Parts
	Shuffles bool // each upload sends its files in another order
	Grows    bool // the shards are named after ranks, and one whole commit adds a rank
	Index    bool // each step's folder gets a regular file, in a commit after the others

	FileByFile bool // each commit has one file
	AnyOrder   bool // a dying upload sends any of its files in any order, whatever a whole one does
	GrowsDying bool // with Grows, no upload after the new rank is whole
	State      bool // with InPlace, a regular file is overwritten in a commit after the others
	Batch      int  // each commit has so many files, and the summary of upload_large_folder
}

// Draw picks a job at random.
func Draw(rng *rand.Rand) Job {
	sometimes := func() bool { return rng.IntN(3) == 0 }
	j := Job{
		Layout:   []Layout{InPlace, InPlace, StepFolders, RankFolders, StepNames}[rng.IntN(5)],
		Rotation: Rotation(rng.IntN(3)), Window: 1 + rng.IntN(3), Shards: 1 + rng.IntN(4),
		Split: !sometimes(), Parts: sometimes(), Crashes: !sometimes(), Optimizer: sometimes(), Frozen: sometimes(),
		Logs: sometimes(), Samples: sometimes(), Renames: sometimes(), Reshards: sometimes(), Reverts: sometimes(),
	}
	if j.Layout == StepNames && j.Crashes {
		j.Window = 1 // DrawUnknowable has the wider ones.
	}
	return j
}

// DrawDeceptive picks a job whose dying uploads look like checkpoints: taken together, or beside older and
// smaller ones, or but for their index. Or else none dies, but the pieces of two uploads look like one.
func DrawDeceptive(rng *rand.Rand) Job {
	j := Draw(rng)
	j.Crashes, j.Split = true, true
	switch rng.IntN(4) {
	case 0:
		j.Scatters, j.Window = true, 1+rng.IntN(3)
		j.Reverts = false // The rest of a checkpoint that was half sent before looks like one more dying upload.
	case 1:
		j.Grows, j.Reshards = true, false
		j.Reverts = false // So does a return to fewer ranks.
	case 2:
		j.Shuffles, j.Crashes = true, false
	default:
		j.Index, j.Layout = true, []Layout{StepFolders, RankFolders}[rng.IntN(2)]
	}
	if j.Layout == StepNames && !j.Scatters {
		j.Window = 1
	}
	return j
}

// DrawUnknowable picks a job that sends its checkpoints in commits of its own, and whose crash loops leave the commits of a healthy job.
func DrawUnknowable(rng *rand.Rand) Job {
	j := Draw(rng)
	j.Crashes, j.Split, j.Parts, j.FileByFile, j.Reverts = true, true, false, rng.IntN(2) == 0, false
	j.Shards = max(j.Shards, 2)
	switch rng.IntN(5) {
	case 0:
		j.AnyOrder = true
	case 1:
		j.Layout, j.Window, j.AnyOrder = StepNames, 2+rng.IntN(2), rng.IntN(2) == 0
	case 2:
		j.Grows, j.GrowsDying, j.Reshards, j.Frozen = true, true, false, false
	case 3:
		j.State, j.Layout, j.Shards = true, InPlace, 1+rng.IntN(3)
	default:
		j.Grows, j.GrowsDying, j.Reshards, j.Frozen = true, true, false, false
		j.Batch, j.Optimizer = j.Shards, false
	}
	return j
}

const (
	indexName   = "index.json"
	noteName    = "note.json"
	weightsSize = 240_000
	tinySize    = 100
)

// run is a job under way.
type run struct {
	Job
	rng     *rand.Rand
	commits []Commit
	branch  map[string]File
	steps   [][]File // the uploads, whole or not, that have not been rotated away
	wholes  [][]File
	frozen  uint64 // the seed of the shard that never changes
	crashes int
}

// Run returns the commits of so many uploads. The first upload is whole.
func (j Job) Run(rng *rand.Rand, uploads int) []Commit {
	r := &run{Job: j, rng: rng, branch: map[string]File{}, frozen: rng.Uint64()}
	var doomed, diesAfter int
	for step := range uploads {
		if r.Reshards && step == uploads/2 {
			r.Shards = 1 + r.Shards%4
		}
		if r.Crashes && step > 0 && doomed == 0 && rng.IntN(3) == 0 {
			doomed = 1 + rng.IntN(6)
			diesAfter = rng.IntN(3) // Zero stands for a different commit each time.
		}
		r.Split = j.Split
		if r.GrowsDying && step == 0 {
			r.FileByFile = true // A job that has only ever made single commits is promised nothing once it stops.
		} else {
			r.FileByFile = j.FileByFile
		}
		if r.Grows && step == uploads/2 {
			r.Shards++
			r.Split, doomed = r.GrowsDying, 0
			if r.GrowsDying {
				doomed, diesAfter = uploads, 0
			}
		}
		switch {
		case doomed == 0:
			r.upload(step, -1)
		case diesAfter == 0:
			r.upload(step, 1+rng.IntN(4))
		default:
			r.upload(step, diesAfter)
		}
		doomed = max(doomed-1, 0)
	}
	return r.commits
}

func (r *run) newFile(name string, size int) File { return File{name, r.rng.Uint64(), size} }

// checkpoint lists the files of a step, in the order in which they are uploaded.
func (r *run) checkpoint(step int) (files []File) {
	if r.Reverts && r.Layout == InPlace && len(r.wholes) > 1 && r.rng.IntN(5) == 0 {
		return r.wholes[len(r.wholes)-2]
	}
	add := func(part string, size int) {
		files = append(files, r.newFile(fmt.Sprintf(string(r.Layout), fmt.Sprint(100*step), part), size))
	}
	for i := range r.Shards {
		if r.Grows {
			add(fmt.Sprint("rank", i), weightsSize/4)
		} else {
			add(fmt.Sprintf("model-%d-of-%d", i+1, r.Shards), weightsSize/r.Shards)
		}
	}
	if r.Frozen && r.Shards > 1 {
		files[r.Shards-1].Seed = r.frozen + uint64(r.Shards)
	}
	if r.Optimizer {
		add("optimizer", 2*weightsSize)
		add("rng", tinySize)
	}
	if r.State {
		files = append(files, r.newFile(indexName, tinySize))
	}
	if r.Index {
		folder, _, _ := strings.Cut(files[0].Path, "/")
		files = append(files, r.newFile(path.Join(folder, indexName), tinySize))
	}
	return files
}

// upload sends one checkpoint. It dies after so many of its commits, unless that number is negative.
func (r *run) upload(step, diesAfter int) {
	files := r.checkpoint(step)
	unsent := slices.DeleteFunc(slices.Clone(files), func(f File) bool { return r.branch[f.Path] == f })
	if len(unsent) == 0 {
		return
	}
	if r.Shuffles || (r.Scatters || r.AnyOrder) && diesAfter > 0 {
		r.rng.Shuffle(len(unsent), func(i, j int) { unsent[i], unsent[j] = unsent[j], unsent[i] })
	}
	r.steps = append(r.steps, files)
	next := Commit{Summary: "Upload"}
	switch r.Rotation {
	case WithFirstCommit:
		next.Delete = r.rotate(files)
	case BeforeUpload:
		r.commit(Commit{Summary: "Delete", Delete: r.rotate(files)})
	}
	if r.Samples {
		next.Add = []File{r.newFile(fmt.Sprintf("samples/step-%d.npy", step), tinySize+r.rng.IntN(tinySize))}
	}
	if r.Parts || r.Batch > 0 {
		for _, f := range slices.Concat(next.Add, unsent) {
			next.Announces = append(next.Announces, f.Path)
		}
	}
	for part := 1; len(unsent) > 0; part++ {
		next.IsAnnounced = r.Parts || r.Batch > 0
		n := r.nextCommitSize(unsent, diesAfter > 0)
		next.Add, unsent = append(next.Add, unsent[:n]...), unsent[n:]
		if len(unsent) == 0 {
			next.Whole = files
		}
		if r.Batch > 0 {
			next.Summary = "Add files using upload-large-folder tool"
		}
		r.commit(next)
		r.log()
		if len(unsent) > 0 && (part == diesAfter || (r.Scatters || r.GrowsDying) && diesAfter > 0 && len(unsent) == 1) {
			r.crashes++
			return
		}
		next = Commit{Summary: "Upload"}
		if r.Parts {
			next.Summary = fmt.Sprintf("Upload (part %d)", part+1)
		}
	}
	r.wholes = append(r.wholes, files)
	if r.Rotation == AfterUpload {
		r.commit(Commit{Summary: "Delete", Delete: r.rotate(files)})
	}
	if r.Renames && r.rng.IntN(3) == 0 {
		r.rename(files)
	}
}

// nextCommitSize says how many of the unsent files go into the next commit.
func (r *run) nextCommitSize(unsent []File, dying bool) int {
	most := len(unsent)
	if r.Batch > 0 {
		return min(most, r.Batch)
	} else if r.FileByFile {
		return 1
	}
	if most > 1 && (r.Index || r.State || (r.Scatters || r.GrowsDying) && dying) {
		most-- // The last file comes alone, or never.
	}
	if !r.Split || r.Scatters && !dying && !r.Parts {
		return most
	}
	return 1 + r.rng.IntN(min(most, 2))
}

// rotate lists the paths of the steps that have left the window, except those that the newest step writes again.
func (r *run) rotate(newest []File) (paths []string) {
	window := r.Window
	if r.Layout == InPlace {
		window = 1
	}
	for ; len(r.steps) > window; r.steps = r.steps[1:] {
		for _, old := range r.steps[0] {
			_, present := r.branch[old.Path]
			if present && !slices.Contains(paths, old.Path) && !slices.ContainsFunc(newest, func(f File) bool { return f.Path == old.Path }) {
				paths = append(paths, old.Path)
			}
		}
	}
	return paths
}

func (r *run) log() {
	if !r.Logs {
		return
	}
	name := fmt.Sprintf("runs/events.out.tfevents.%d", r.crashes)
	for range r.rng.IntN(4) {
		r.commit(Commit{Summary: "Log", Add: []File{r.newFile(name, max(r.branch[name].Size+1, tinySize))}})
	}
}

func (r *run) rename(files []File) {
	away, back := Commit{Summary: "Rename"}, Commit{Summary: "Rename", Add: files}
	for _, f := range files {
		moved := File{path.Join("best", strings.ReplaceAll(f.Path, "/", "-")), f.Seed, f.Size}
		if f.IsIndex() {
			moved.Path = path.Join("best", indexName)
		}
		away.Delete, away.Add = append(away.Delete, f.Path), append(away.Add, moved)
		back.Delete = append(back.Delete, moved.Path)
	}
	r.commit(away)
	r.commit(back)
}

func (r *run) commit(c Commit) {
	if len(c.Delete)+len(c.Add) > 0 {
		if r.Notes && c.Summary != "Log" {
			c.Add = append(slices.Clone(c.Add), File{noteName, uint64(len(r.commits)), tinySize})
		}
		c.ApplyTo(r.branch)
		r.commits = append(r.commits, c)
	}
}

// ApplyTo changes a branch's files, which are listed by path, as the commit does.
func (c Commit) ApplyTo(branch map[string]File) {
	maps.DeleteFunc(branch, func(name string, _ File) bool { return slices.Contains(c.Delete, name) })
	for _, f := range c.Add {
		branch[f.Path] = f
	}
}
