package checkpoint

// This file finds weights that the last push of a model into their folder did not name.

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
)

// mostOpened is how many files of a folder are opened to tell adapters and states from models. Any others go by their names.
const mostOpened = 32

// leftOver returns a clause that names such weights, or "".
func leftOver(sets []weightSet, files map[string]Age, r Revision) (string, error) {
	folders := map[string][]weightSet{}
	for _, s := range sets {
		folders[path.Dir(s.names[0])] = append(folders[path.Dir(s.names[0])], s)
	}
	for _, dir := range slices.Sorted(maps.Keys(folders)) {
		f := &weightsFolder{Revision: r, files: files, additions: map[string]bool{}, rivals: map[string][]weightSet{}}
		for _, s := range slices.SortedStableFunc(slices.Values(folders[dir]), func(a, b weightSet) int { return cmp.Compare(b.Written, a.Written) }) {
			f.add(s)
		}
		for _, old := range folders[dir] {
			if newer, err := f.leftBehindBy(old); err != nil {
				return "", err
			} else if newer != nil {
				return fmt.Sprintf("a loader may open %s, which the push of the newer %s did not name. "+
					"If they belong together, push both again", firstOf(old.names), firstOf(newer.names)), nil
			}
		}
	}
	return "", nil
}

// weightsFolder is the weights that lie in one folder.
type weightsFolder struct {
	Revision
	files map[string]Age // of all folders
	// rivals has the sets that may take the place of older ones, the newest first. An export does not. An archive of torch is listed
	// under its format, and under UsualFormat, and counts only against those. The others are under "".
	rivals    map[string][]weightSet
	largest   int64
	hasModel  bool            // by the files' names
	additions map[string]bool // whether each file that was opened is one
}

// add takes the sets in turn, the newest first.
func (f *weightsFolder) add(s weightSet) {
	f.largest, f.hasModel = max(f.largest, s.Size), f.hasModel || !IsAdapter(s.names[0])
	if format := Format(s.names[0]); format == UsualFormat || format == distributedShard {
		f.rivals[""] = append(f.rivals[""], s)
	} else if endings[format].isTorch {
		f.rivals[format], f.rivals[UsualFormat] = append(f.rivals[format], s), append(f.rivals[UsualFormat], s)
	}
}

// leftBehindBy returns the folder's last model if its push has left old behind, and otherwise nil.
func (f *weightsFolder) leftBehindBy(old weightSet) (*weightSet, error) {
	for _, format := range []string{"", Format(old.names[0])} {
		for len(f.rivals[format]) > 0 && old.isBefore(f.rivals[format][0].Age) {
			newer := f.rivals[format][0]
			if isModel, err := f.isModel(newer, format); err != nil {
				return nil, err
			} else if !isModel {
				f.rivals[format] = f.rivals[format][1:]
			} else if isLeft, err := f.isLeftBy(old, newer); err != nil || isLeft {
				return &newer, err
			} else {
				break
			}
		}
	}
	return nil, nil //nolint:nilnil // Most weights are not left behind.
}

// isModel reports whether one of the rivals of a format can take the place of a model. Beside the usual formats, an archive that is
// much smaller is an addition, and TorchScript is an export.
func (f *weightsFolder) isModel(s weightSet, format string) (bool, error) {
	if format == UsualFormat {
		if s.Size < f.largest/10 {
			return false, nil
		} else if isProgram, err := f.IsProgram(s.names[0]); err != nil || isProgram {
			return false, err
		}
	}
	isAddition, err := f.isAddition(s)
	return !isAddition, err
}

// isLeftBy reports whether old is a model that the push of a newer one has left behind.
func (f *weightsFolder) isLeftBy(old, newer weightSet) (bool, error) {
	// If servers have both already, a release changes nothing about which they load. Those of one family have been judged by which
	// of them a loader prefers.
	if old.Served && newer.Served || Family(old.names[0]) == Family(newer.names[0]) {
		return false, nil
	}
	since := newer.Age
	if endings[Format(newer.names[0])].isTorch && digits.ReplaceAllString(old.names[0], "0") == digits.ReplaceAllString(newer.names[0], "0") {
		// They may be the files of two ranks, which push apart. But then each is written between two versions of the other,
		// and both grow if the model is cut into fewer pieces. A file that has replaced none shows no such turns.
		replaced, err := f.Replaced(newer.names[0])
		isResharded := isAbout(replaced.Size, old.Size) && !isAbout(replaced.Size, newer.Size)
		if err != nil || replaced.Written != 0 && replaced.isBefore(old.Age) && !isResharded {
			return false, err
		}
		if old.isBefore(replaced) { // Its rank may have sent the same bytes again.
			since = replaced
		}
	}
	if isNamed, err := f.Named(since, old.names[0]); err != nil || isNamed {
		return false, err
	}
	isAddition, err := f.isAddition(old)
	if err != nil || isAddition || !old.isSafetensors() || !endings[Format(newer.names[0])].isTorch {
		return !isAddition, err
	}
	same, err := old.isConvertedTo(newer, f.files, f.Revision)
	return !same, err
}

// isAbout reports whether two sizes differ by a tenth at most.
func isAbout(a, b int64) bool { return max(a, b)-min(a, b) <= max(a, b)/10 }

// isAddition reports whether weights are an adapter or a trainer's state, and so no model. A file's name is not enough, since a model
// is often called after the adapter that was merged into it. Most of its tensors must be named so too, or it must be much smaller than
// the weights beside it. Only under PEFT's own name does a loader always take it for one.
func (f *weightsFolder) isAddition(s weightSet) (bool, error) {
	name := s.names[0]
	if IsAdapter(name) && (s.Size < f.largest/10 || path.Base(Family(name)) == "adapter_model"+weightsSuffix) {
		return true, nil
	} else if is, wasOpened := f.additions[name]; wasOpened {
		return is, nil
	} else if len(f.additions) == mostOpened {
		return IsAdapter(name), nil
	}
	if endings[Format(name)].isTorch {
		if isState, err := f.IsTrainingState(name); err != nil || isState {
			f.additions[name] = isState
			return isState, err
		}
	}
	tensors, err := f.Tensors(name)
	all := len(tensors)
	// Where no tensors show, only a model beside it shows what size a model has.
	f.additions[name] = 2*len(slices.DeleteFunc(tensors, adapterName.MatchString)) < all || all == 0 && IsAdapter(name) && !f.hasModel
	return f.additions[name], err
}
