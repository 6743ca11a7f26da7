package retention

// This file adds to a push the small files that belong to its checkpoint, although they are not among the large files
// that its commits added. An upload may die just before it sends them, so a later push that lacks them must not replace this one.

import (
	"path"
	"slices"
)

// folderOwners maps each folder that has had large files to the only push that put some there, or to nil if several did.
type folderOwners map[string]*push

func ownersAmong(pushes []*push) folderOwners {
	owners := folderOwners{}
	for _, p := range pushes {
		for _, f := range p.sortedFiles() {
			for folder := path.Dir(f.path); folder != "."; folder = path.Dir(folder) {
				if owner, known := owners[folder]; known && owner != p {
					owners[folder] = nil
				} else {
					owners[folder] = p
				}
			}
		}
	}
	return owners
}

// around returns the outermost folder around a file that only one push has used, or "" if there is none.
// Such a folder is taken to be that of one training step.
func (owners folderOwners) around(name string) (outermost string) {
	for folder := path.Dir(name); folder != "."; folder = path.Dir(folder) {
		if owners[folder] != nil {
			outermost = folder
		}
	}
	return outermost
}

// adopt gives each push the regular files in the folders that only it has used. A checkpoint is not whole
// without its index or its config.
func (owners folderOwners) adopt(regular []pushedFile) {
	for _, f := range regular {
		if owner := owners[owners.around(f.path)]; owner != nil {
			owner.files[f.path] = f
		}
	}
}

// borrowSmall gives each run the LFS files of small size that its upload may have sent before its weights. When
// those came they looked like logs, so they began no new run. They are therefore in the run before, or in earlier
// runs that have no weights at all.
func borrowSmall(runs []*push) {
	for i, p := range slices.Backward(runs) { // newest first, so that a borrowed file is not borrowed again
		for _, before := range slices.Backward(runs[:i]) {
			hasWeights := p.isSubstantial(before.largest)
			for _, f := range before.sortedFiles() {
				if !p.hasPath(f.path) && !p.isSubstantial(f.size) && (f.isInPlace() || !hasWeights) {
					f.borrowed = true
					p.files[f.path] = f
				}
			}
			if hasWeights {
				break
			}
		}
	}
}
