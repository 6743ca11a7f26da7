package weights

// This file writes what a reader is to apply.

import (
	"os"

	"granary/internal/client/follow/changes"
)

const (
	// Whole tensors are copied into an update if they are no more than its version's bytes over copiedShare, and otherwise lent.
	copiedShare = 32
	alignment   = 64
)

// Update is what has changed, and where that lies. It travels as JSON, with its files. python/src/granary/_update.py reads it.
type Update struct {
	Commit  string            `json:"commit"`
	Step    string            `json:"step"`
	Changes []Change          `json:"changes"`
	Aliases map[string]string `json:"aliases"`
	IsLent  bool              `json:"lent"` // some of the files are the copy's own
	Files   []*os.File        `json:"-"`    // They are open only for reading.

	Unchanged []string `json:"unchanged,omitempty"` // the commit's other tensors, which a model may have tied to changed ones
}

// Change is the values of some or all of a tensor's elements. They are Size bytes of one of the files.
type Change struct {
	Name    string   `json:"name"`
	Dtype   string   `json:"dtype"`
	Shape   []int64  `json:"shape"`
	File    int      `json:"file"`
	Offset  int64    `json:"offset"`
	Size    int64    `json:"size"`
	Indices *Indices `json:"indices"` // nil if the values are all of the tensor
}

// Indices are signed numbers of Width bytes, in the same file as their values.
type Indices struct {
	Offset int64 `json:"offset"`
	Count  int64 `json:"count"`
	Width  int64 `json:"width"`
}

// update writes the changed elements of each tensor, or all of them if changed is nil. The version's files must be on loan.
func (v *version) update(changed []changes.Set) (_ *Update, err error) {
	u := &Update{Commit: v.commit, Step: v.step, Changes: []Change{}, Aliases: v.aliases}
	isWhole := func(i int) bool { return changed == nil || changed[i].IsAll() }
	var whole int64
	for i, t := range v.tensors {
		if isWhole(i) {
			whole += t.To - t.From
		}
	}
	u.IsLent = whole > sizeOf(v.targets)/copiedShare

	own, err := newFile("update")
	if err != nil {
		return nil, err
	}
	defer own.drop()
	files, numbers := []*file{own}, map[*file]int{}
	size := int64(alignment) // An empty file could not be mapped.
	take := func(n int64) (offset int64) {
		offset, size = size, size+n+-n&(alignment-1)
		return offset
	}
	var writes []func()
	for i, t := range v.tensors {
		c := Change{Name: t.Name, Dtype: t.Dtype, Shape: append([]int64{}, t.Shape...), Size: t.To - t.From}
		switch {
		case isWhole(i) && u.IsLent:
			if numbers[t.file] == 0 {
				numbers[t.file], files = len(files), append(files, t.file)
			}
			c.File, c.Offset = numbers[t.file], t.From
		case isWhole(i):
			c.Offset = take(c.Size)
			writes = append(writes, func() { copy(own.populated(c.Offset, c.Size), t.bytes()) })
		case changed[i].Count() > 0:
			count, indexWidth, width := changed[i].Count(), int64(changed[i].IndexWidth()), int64(t.width())
			c.Indices, c.Size = &Indices{take(count * indexWidth), count, indexWidth}, count*width
			c.Offset = take(c.Size)
			for _, s := range changed[i].Slices() {
				writes = append(writes, func() {
					indices := own.populated(c.Indices.Offset+s.Before*indexWidth, s.Count*indexWidth)
					s.Write(indices, own.populated(c.Offset+s.Before*width, s.Count*width), t.bytes())
				})
			}
		default:
			u.Unchanged = append(u.Unchanged, t.Name)
			continue
		}
		u.Changes = append(u.Changes, c)
	}
	if err := own.Truncate(size); err != nil {
		return nil, err
	} else if err := own.mapAll(size); err != nil {
		return nil, err
	}
	_ = onAllCores(len(writes), func(i int) error {
		writes[i]()
		return nil
	})
	for _, f := range files {
		opened, err := os.Open(f.path())
		if err != nil {
			u.close()
			return nil, err
		}
		u.Files = append(u.Files, opened)
	}
	return u, nil
}

func (u *Update) close() {
	if u != nil {
		for _, f := range u.Files {
			f.Close()
		}
	}
}
