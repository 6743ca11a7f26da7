package folder

import (
	"io/fs"
	"os"
	"path/filepath"
)

// Names returns, for each base, a path that ends with the file's name in its repository. For a blob of the cache, that
// is a link to it in some snapshot. A blob that has no link keeps its own path.
func Names(bases []Base) []string {
	names, links, walked := make([]string, len(bases)), map[string]string{}, map[string]bool{}
	for i, b := range bases {
		if dir := filepath.Dir(b.Path); filepath.Base(b.Path) == b.ETag && !walked[dir] {
			walked[dir] = true
			_ = filepath.WalkDir(filepath.Join(dir, "..", "snapshots"), func(name string, _ fs.DirEntry, _ error) error {
				if target, err := os.Readlink(name); err == nil {
					links[filepath.Base(target)] = name
				}
				return nil
			})
		}
		names[i] = links[b.ETag]
		if names[i] == "" {
			names[i] = b.Path
		}
	}
	return names
}
