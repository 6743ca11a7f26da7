// Package checkpoint makes seeded safetensors checkpoints and later
// versions of them. A checkpoint is only a description: any range of any file
// is computed on demand, so its size is not limited by disk or memory, and
// machines that share a seed share the bytes.
package checkpoint

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// Change is a way in which one version differs from the last.
type Change string

// The kinds of change.
const (
	Tensors    Change = "tensors"    // one tensor in 20 is replaced
	Rows       Change = "rows"       // one row is rewritten in about every 4 MB
	Layout     Change = "layout"     // the same tensors are dealt into the files differently
	Everything Change = "everything" // no byte of weights stays
	Fork       Change = "fork"       // as Tensors, and every file's header changes too

	// Training moves every weight, and so changes every chunk, but rounding hides most of the moves.
	SmallStep Change = "small-step" // 1.2% of the weights change, as in a step of reinforcement learning
	Step      Change = "step"       // 2%, likewise
	Trained   Change = "trained"    // 5%, as in five steps of fine-tuning
	Tuned     Change = "tuned"      // 22%, as in a hundred
	Dense     Change = "dense"      // 72%, as in pre-training

	// State is for a checkpoint in FP32. As with an optimizer's two moments, half of the tensors keep nothing of their
	// values, and the others keep a few bits.
	State Change = "state"
)

// Changes lists the kinds of change.
var Changes = []Change{Tensors, Rows, Layout, Everything, Fork, SmallStep, Step, Trained, Tuned, Dense, State}

const (
	maxTensor = 8 << 20 // mean tensor size, where files are large enough for 20 of them
	maxRow    = 8 << 10
	editEvery = 4 << 20
)

// Checkpoint is one immutable version.
type Checkpoint struct {
	Files []*File
	// Changed is the number of weight bytes that the previous version lacks. After training that is all of them.
	Changed int64

	seed    uint64
	format  string // in the headers
	number  int    // in the headers too, unless it is 0
	tensors []*tensor
}

type tensor struct {
	name         string
	dtype        Dtype
	rows, rowLen int64
	key          uint64
	walk         walk             // since the weights were drawn
	edits        map[int64]uint64 // rows that have a key of their own
}

func (t *tensor) size() int64 { return t.rows * t.rowLen }

// New returns a first version of about size bytes of bf16 in the given number of files.
func New(seed uint64, size int64, files int) *Checkpoint {
	return NewRepeating(seed, size, files, files)
}

// NewRepeating is like New, but only the first distinct files have weights of their own, and the others repeat those
// under other names. A hub then stores little, although it and the client must read and hash everything. Later versions
// replace tensors in each file separately, so they bring as many new bytes as ever.
func NewRepeating(seed uint64, size int64, files, distinct int) *Checkpoint {
	rng := rand.New(rand.NewPCG(seed, 0))
	perFile := size / int64(files)
	mean := max(min(perFile/20, maxTensor), min(perFile, 64<<10), 16)
	rowLen := min(max(mean/64&^7, 8), maxRow)
	c := &Checkpoint{format: "pt"}
	drawn := make([][]tensor, min(distinct, files))
	for i := range drawn {
		for left := max(perFile/rowLen, 1); left > 0; {
			rows := min(left, mean/rowLen/2+rng.Int64N(mean/rowLen+1))
			drawn[i] = append(drawn[i], tensor{dtype: BF16, rows: rows, rowLen: rowLen, key: rng.Uint64()})
			left -= rows
		}
	}
	for i := range files {
		for _, t := range drawn[i%len(drawn)] {
			t.name = fmt.Sprintf("model.layers.%d.weight", len(c.tensors))
			c.tensors = append(c.tensors, &t)
			c.Changed += t.size()
		}
	}
	c.seed = rng.Uint64()
	c.deal(files)
	return c
}

// Numbered returns the same weights with the version's number in every file's header, as a trainer writes its step
// there. So no file of a later version equals one of an earlier version.
func (c *Checkpoint) Numbered() *Checkpoint {
	numbered := *c
	numbered.number, numbered.Files = 1, nil
	numbered.deal(len(c.Files))
	return &numbered
}

// Next returns the following version. File names stay the same.
func (c *Checkpoint) Next(change Change) *Checkpoint {
	rng := rand.New(rand.NewPCG(c.seed, 0))
	next := &Checkpoint{seed: rng.Uint64(), format: c.format, tensors: slices.Clone(c.tensors)}
	if c.number > 0 {
		next.number = c.number + 1
	}
	n := len(c.tensors)
	switch change {
	case SmallStep, Step, Trained, Tuned, Dense, State:
		for i, old := range c.tensors {
			t := *old
			t.walk = t.walk.after(trainings[change])
			if change == State && i%2 == 0 {
				t.key, t.walk, t.edits = rng.Uint64(), walk{}, nil
			}
			next.tensors[i] = &t
			next.Changed += t.size()
		}
	case Fork:
		next.format += ", forked"
		fallthrough
	case Tensors:
		next.replace(rng, rng.Perm(n)[:max((n+10)/20, 1)])
	case Everything:
		next.replace(rng, rng.Perm(n))
	case Rows:
		for range max(c.Size()/editEvery, 1) {
			i := rng.IntN(n)
			t := *next.tensors[i]
			t.edits = map[int64]uint64{}
			maps.Copy(t.edits, next.tensors[i].edits)
			t.edits[rng.Int64N(t.rows)] = rng.Uint64()
			next.tensors[i] = &t
			next.Changed += t.rowLen
		}
	case Layout:
		shift := 1 + rng.IntN(max(n-1, 1))
		next.tensors = slices.Concat(c.tensors[shift:], c.tensors[:shift])
	default:
		panic("checkpoint: unknown change " + change)
	}
	next.deal(len(c.Files))
	for i, f := range c.Files {
		if bytes.Equal(f.header, next.Files[i].header) && slices.Equal(f.tensors, next.Files[i].tensors) {
			next.Files[i] = f
		}
	}
	return next
}

// Size is the length of all files together.
func (c *Checkpoint) Size() (n int64) {
	for _, f := range c.Files {
		n += f.Size()
	}
	return n
}

// Weights is the length of all tensors together.
func (c *Checkpoint) Weights() (n int64) {
	for _, t := range c.tensors {
		n += t.size()
	}
	return n
}

func (c *Checkpoint) replace(rng *rand.Rand, which []int) {
	for _, i := range which {
		t := *c.tensors[i]
		t.key, t.walk, t.edits = rng.Uint64(), walk{}, nil
		c.tensors[i] = &t
		c.Changed += t.size()
	}
}

// deal cuts the tensors, in order, into files of about equal size.
func (c *Checkpoint) deal(files int) {
	left := c.Weights()
	metadata := fmt.Sprintf(`"format":%q`, c.format)
	if c.number > 0 {
		metadata += fmt.Sprintf(`,"step":"%06d"`, c.number)
	}
	rest := c.tensors
	for i := range files {
		later := files - i - 1
		n, size := 0, int64(0)
		for n < len(rest)-later && (n == 0 || size+rest[n].size()/2 <= left/int64(later+1)) {
			size += rest[n].size()
			n++
		}
		c.Files = append(c.Files, newFile(fmt.Sprintf("model-%05d-of-%05d.safetensors", i+1, files), metadata, rest[:n]))
		rest, left = rest[n:], left-size
	}
}
