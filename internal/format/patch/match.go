package patch

import (
	"cmp"
	"regexp"
	"slices"

	"granary/internal/format/checkpoint"
	"granary/internal/format/safetensors"
)

// maxCandidates is how many bases are tried by their offsets for one file.
const maxCandidates = 3

// File is a file of a checkpoint.
type File struct {
	ID      string // what segments call the file when it is their base
	Path    string // in its repository, or empty if that is unknown
	Size    int64
	Tensors []safetensors.Tensor // none unless the file is safetensors
}

// HoldsTensors reports whether a path has the extension of a format in which trainers save tensors.
func HoldsTensors(name string) bool { return checkpoint.HoldsTensors(name) }

// Matcher finds what the files of a new version can be compared with. It is safe for concurrent use.
type Matcher struct {
	bases   []File
	words   [][]string // of each base's path
	tensors map[tensorKey]namesakes
}

// tensorKey is equal for tensors that can be compared.
type tensorKey struct {
	safetensors.Identity
	size int64
}

func keyOf(t safetensors.Tensor) tensorKey { return tensorKey{t.Identity, t.To - t.From} }

// namesakes lists the bases' tensors of one key.
type namesakes struct {
	tensors []baseTensor
	// holders is the same number for all lists that name the same bases, so that one choice among those serves them all.
	holders int
}

type baseTensor struct {
	file int // an index into bases
	from int64
}

// NewMatcher returns a Matcher for these bases. Of bases that fit equally well, it prefers the earlier.
func NewMatcher(bases []File) *Matcher {
	m := &Matcher{bases: bases, tensors: map[tensorKey]namesakes{}}
	numbered := 0
	for i, b := range bases {
		m.words = append(m.words, wordsOf(b.Path))
		withThisBase := map[int]int{} // by the number of the holders before it
		for _, t := range b.Tensors {
			before := m.tensors[keyOf(t)]
			if withThisBase[before.holders] == 0 {
				numbered++
				withThisBase[before.holders] = numbered
			}
			m.tensors[keyOf(t)] = namesakes{append(before.tensors, baseTensor{i, t.From}), withThisBase[before.holders]}
		}
	}
	return m
}

// Plans returns the plans that are worth a sample (see Choose), the likeliest first. Each covers the whole file.
//
// A tensor is compared with one of the same name, dtype and shape, whichever file that is in. A file that has no such
// tensor is compared with the same offsets of a base of about its size. If the sizes differ, a few shifts are tried too.
func (m *Matcher) Plans(f File) (plans []Plan) {
	words, likeness, order := wordsOf(f.Path), make([]int, len(m.bases)), make([]int, len(m.bases))
	for i, base := range m.bases {
		likeness[i], order[i] = 2*pathLikeness(words, m.words[i]), i
		if base.Size == f.Size {
			likeness[i]++
		}
	}
	if p := m.byTensor(f, func(int) int { return 0 }); len(Request(p).Bases()) > 0 {
		// An optimizer's moments can have the same names as the weights, and then only the paths tell them apart.
		return slices.CompactFunc([]Plan{p, m.byTensor(f, func(base int) int { return likeness[base] })}, slices.Equal)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(likeness[b], likeness[a]) })
	order = slices.DeleteFunc(order, func(i int) bool {
		return max(f.Size, m.bases[i].Size)-min(f.Size, m.bases[i].Size) >= f.Size/16
	})
	for rank, i := range order[:min(len(order), maxCandidates)] {
		shifts := shiftsFor(m.bases[i].Size - f.Size)
		if rank > 0 {
			shifts = shifts[:min(len(shifts), 2)]
		}
		for _, shift := range shifts {
			plans = append(plans, byOffset(f, m.bases[i], shift))
		}
	}
	return plans
}

// shiftsFor lists how much further on the tensors may lie in a base that is this much longer. If only a header has
// changed, that is all of the difference. PyTorch's files have a directory at their end too, and align tensors to 64 bytes.
func shiftsFor(longer int64) []int64 {
	const mostShifts = 8
	shifts, step := slices.Compact([]int64{0, longer}), 64*int64(cmp.Compare(longer, 0))
	for shift := step; max(shift, -shift) < max(longer, -longer) && len(shifts) < mostShifts; shift += step {
		shifts = append(shifts, shift)
	}
	return shifts
}

// byTensor takes each tensor from the base that has it and has the highest likeness.
func (m *Matcher) byTensor(f File, likenessOf func(base int) int) Plan {
	var p Plan
	chosen := map[int]int{} // an index into namesakes.tensors, by their holders
	for i, t := range f.Tensors {
		s := Segment{Offset: t.From, Len: int(t.To - t.From), Kind: KindOf(t.Dtype)}
		if old, found := m.tensors[keyOf(t)]; found {
			if _, isChosen := chosen[old.holders]; !isChosen {
				chosen[old.holders] = old.likeliest(likenessOf)
			}
			base := old.tensors[chosen[old.holders]]
			s.Base, s.BaseOffset = m.bases[base.file].ID, base.from
		}
		if i == 0 && s.BaseOffset == s.Offset { // The headers are equally long, and probably the same.
			p = p.Append(Segment{Len: int(s.Offset), Kind: Bytes, Base: s.Base})
		}
		p = p.Append(s)
	}
	return Plan(p.Within(0, f.Size))
}

// likeliest returns the index of the first tensor whose base has the highest likeness.
func (n namesakes) likeliest(likenessOf func(base int) int) (index int) {
	best := -1
	for i, t := range n.tensors {
		if likeness := likenessOf(t.file); likeness > best {
			index, best = i, likeness
		}
	}
	return index
}

// byOffset compares each byte of f with the byte that is shift further on in base.
func byOffset(f, base File, shift int64) Plan {
	from, to := max(0, -shift), min(f.Size, base.Size-shift)
	return Plan(Plan{{Offset: from, Len: int(to - from), Base: base.ID, BaseOffset: from + shift}}.Within(0, f.Size))
}

var wordPattern = regexp.MustCompile(`[0-9]+|/|[^0-9/]+`)

// wordsOf cuts a path into numbers, slashes and the text between them, and returns the last first.
func wordsOf(name string) []string {
	words := wordPattern.FindAllString(name, -1)
	slices.Reverse(words)
	return words
}

// pathLikeness counts the words that two paths have in the same place, from their ends. So a file is most like the one
// that differs from it only in the number of the step, whether that is in its folder or in its name.
func pathLikeness(a, b []string) (n int) {
	for i := range min(len(a), len(b)) {
		if a[i] == b[i] {
			n++
		}
	}
	return n
}
