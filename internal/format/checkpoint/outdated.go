package checkpoint

// This file finds weights that an earlier push has left where a loader takes them in place of newer ones.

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
}

// isBefore reports whether the file is from an earlier push than another.
func (a Age) isBefore(other Age) bool {
	return a.Written < other.Written && (a.Upload == 0 || a.Upload != other.Upload)
}

// weightSet is one file of weights, or all the shards that stand for it.
type weightSet struct {
	names []string // in order
	Age            // of the newest of them. The set is served if all of them are.
}

func (s weightSet) isSafetensors() bool { return path.Ext(s.names[0]) == ".safetensors" }

// Converted reports whether some safetensors and some archives of torch, all given by their paths, hold one model.
// configured says that the config.json beside them is no newer than the safetensors, so those have all the layers that it asks for.
type Converted func(safetensors, archives []string, configured bool) (bool, error)

// hides reports whether a loader takes the set in place of newer weights of its family, and so gets another model. Loaders differ on
// whether they prefer a single file or shards, but all prefer safetensors. One model is often uploaded in both formats, one after
// the other, which only its tensors show. If servers have both sets already, a release changes nothing about which they load.
func (s weightSet) hides(newer weightSet, files map[string]Age, converted Converted) (bool, error) {
	switch {
	case !s.isBefore(newer.Age):
		return false, nil
	case s.isSafetensors() == newer.isSafetensors():
		return true, nil
	case !s.isSafetensors() || s.Served && newer.Served:
		return false, nil
	}
	config, exists := files[path.Join(path.Dir(s.names[0]), "config.json")]
	same, err := converted(s.names, newer.names, exists && config.Written <= s.Written)
	return !same, err
}

// Outdated returns a clause that names weights which a loader would use although they are older than others beside them.
// It returns "" if there are none. files has the age of each file of a revision, by its path.
func Outdated(files map[string]Age, converted Converted) (string, error) {
	families := weightSets(files)
	for _, family := range slices.Sorted(maps.Keys(families)) {
		var adapters []weightSet
		if dir, base := path.Split(family); base == "model"+weightsSuffix {
			if _, configured := files[dir+"adapter_config.json"]; configured {
				adapters = families[dir+"adapter_model"+weightsSuffix]
			}
		}
		for _, newer := range families[family] {
			for _, old := range families[family] {
				if hides, err := old.hides(newer, files, converted); err != nil {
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

// weightSets groups the weights that are in the usual formats by their Family.
func weightSets(files map[string]Age) map[string][]weightSet {
	sets := map[string]weightSet{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if Format(name) == UsualFormat {
			s, age := sets[ShardSet(name)], files[name]
			served := age.Served && (s.Served || s.names == nil)
			if age.Written >= s.Written {
				s.Age = age
			}
			s.names, s.Served = append(s.names, name), served
			sets[ShardSet(name)] = s
		}
	}
	families := map[string][]weightSet{}
	for _, key := range slices.Sorted(maps.Keys(sets)) {
		family := Family(sets[key].names[0])
		families[family] = append(families[family], sets[key])
	}
	return families
}
