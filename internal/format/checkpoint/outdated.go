package checkpoint

// This file finds weights that an earlier push has left beside newer ones.

import (
	"fmt"
	"maps"
	"path"
	"slices"
)

// Age says how old one of a revision's files is.
type Age struct {
	Written uint64 // a number that rises with each commit, of the one that last changed the file
	Served  bool   // servers have the same file already
	Upload  uint64 // names the upload of that commit, if it took several
	Size    int64
}

// isBefore reports whether the file is from an earlier push than another.
func (a Age) isBefore(other Age) bool {
	return a.Written < other.Written && (a.Upload == 0 || a.Upload != other.Upload)
}

// weightSet is one file of weights, or all the shards that stand for it.
type weightSet struct {
	names []string // in order
	Age            // of the newest of them. The set is served if all of them are, and has the size of all.
}

func (s weightSet) isSafetensors() bool { return path.Ext(s.names[0]) == ".safetensors" }

// hides reports whether a loader takes the set in place of newer weights of its family, and so gets another model. Loaders differ on
// whether they prefer a single file or shards, but all prefer safetensors. One model is often uploaded in both formats, one after
// the other, which only its tensors show. If servers have both sets already, a release changes nothing about which they load.
func (s weightSet) hides(newer weightSet, files map[string]Age, r Revision) (bool, error) {
	switch {
	case !s.isBefore(newer.Age):
		return false, nil
	case s.isSafetensors() == newer.isSafetensors():
		return true, nil
	case !s.isSafetensors() || s.Served && newer.Served:
		return false, nil
	}
	same, err := s.isConvertedTo(newer, files, r)
	return !same, err
}

// isConvertedTo reports whether some archives of torch hold the same model as these safetensors.
func (s weightSet) isConvertedTo(archives weightSet, files map[string]Age, r Revision) (bool, error) {
	config, exists := files[path.Join(path.Dir(s.names[0]), "config.json")]
	return r.Converted(s.names, archives.names, exists && config.Written <= s.Written)
}

// Revision answers what Outdated needs to know beyond the ages of the files.
type Revision interface {
	// Converted reports whether some safetensors and some archives of torch, all given by their paths, hold one model.
	// configured says that the config.json beside them is no newer than the safetensors, so those have all the layers that it asks for.
	Converted(safetensors, archives []string, configured bool) (bool, error)
	// Named reports whether the push that wrote some weights, or a later one, has named another file too, or may have.
	Named(by Age, name string) (bool, error)
	// Replaced returns the age of the version that a file took the place of. It is zero if none is known.
	Replaced(name string) (Age, error)
	// IsProgram is the function of that name, for a file.
	IsProgram(name string) (bool, error)
	// IsTrainingState is the function of that name, for a file.
	IsTrainingState(name string) (bool, error)
	// Tensors lists the names of a file's tensors, or none if its format does not show them.
	Tensors(name string) ([]string, error)
}

// Outdated returns a clause that names weights which a loader would use although they are older than others beside them.
// It returns "" if there are none. files has the age of each file of a revision, by its path.
func Outdated(files map[string]Age, r Revision) (string, error) {
	sets := weightSets(files)
	if clause, err := hidden(sets, files, r); clause != "" || err != nil {
		return clause, err
	}
	return leftOver(sets, files, r)
}

// hidden names weights that a loader prefers to newer ones, even if the last push has sent them again.
func hidden(sets []weightSet, files map[string]Age, r Revision) (string, error) {
	families := map[string][]weightSet{}
	for _, s := range sets {
		families[Family(s.names[0])] = append(families[Family(s.names[0])], s)
	}
	for _, family := range slices.Sorted(maps.Keys(families)) {
		var adapters []weightSet
		if dir, base := path.Split(family); base == "model"+weightsSuffix {
			if _, configured := files[dir+"adapter_config.json"]; configured {
				adapters = families[dir+"adapter_model"+weightsSuffix]
			}
		}
		for _, newer := range families[family] {
			for _, old := range families[family] {
				if hides, err := old.hides(newer, files, r); err != nil {
					return "", err
				} else if hides {
					return fmt.Sprintf("a loader may open %s in place of the newer %s", firstOf(old.names), firstOf(newer.names)), nil
				}
			}
			if len(adapters) > 0 && !slices.ContainsFunc(adapters, func(a weightSet) bool { return !a.isBefore(newer.Age) }) {
				return fmt.Sprintf("a loader applies %s, with its adapter_config.json, to the newer %s", firstOf(adapters[0].names), firstOf(newer.names)), nil
			}
		}
	}
	return "", nil
}

// weightSets groups the weights into sets, in the order of their names. Shards belong together if their names promise the same number.
func weightSets(files map[string]Age) (sets []weightSet) {
	index := map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if !IsWeights(name) {
			continue
		}
		age, key := files[name], shardNumber.ReplaceAllString(rankShard.ReplaceAllString(name, "$1$2"), "-of-$2")
		if Format(name) == distributedShard {
			key = path.Join(path.Dir(name), distributedShard)
		}
		i, exists := index[key]
		if !exists {
			index[key], sets = len(sets), append(sets, weightSet{[]string{name}, age})
			continue
		}
		s := &sets[i]
		served, size := s.Served && age.Served, s.Size+age.Size
		if age.Written >= s.Written {
			s.Age = age
		}
		s.names, s.Served, s.Size = append(s.names, name), served, size
	}
	return sets
}
