package repos

// This file finds the small files that belong to a push's checkpoint although they are not among its large files.
// They need successors as those do, since an upload may die just before it sends them.

import (
	"path"
	"slices"
)

// folderOwners lists the folders that have had large files, each with the only push that put some there, or with nil.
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

// around returns the outermost folder around a file that only one push has used, or else "". Such a folder is one step's.
func (owners folderOwners) around(name string) (outermost string) {
	for folder := path.Dir(name); folder != "."; folder = path.Dir(folder) {
		if owners[folder] != nil {
			outermost = folder
		}
	}
	return outermost
}

// adopt gives each push the regular files in its own folders. A checkpoint is not whole without its index or its config.
func (owners folderOwners) adopt(regular []pushedFile) {
	for _, f := range regular {
		if owner := owners[owners.around(f.path)]; owner != nil {
			owner.files[f.path] = f
		}
	}
}

// borrowSmall makes each run wait for the small files that its upload may have sent before its weights. Those were taken
// for logs, so they are in the run before it, or in runs that have no weights at all.
func borrowSmall(runs []*push) {
	for i, p := range slices.Backward(runs) { // In this order nothing is passed on twice.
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
