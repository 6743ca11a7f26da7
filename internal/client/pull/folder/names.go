package folder

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Names returns each base's path in its repository. A blob of the cache has that of a link to it in some snapshot, or
// none if it has no link. localDir is the full path of the local folder, if some of the bases are in one.
func Names(bases []Base, localDir string) []string {
	names, links, walked := make([]string, len(bases)), map[string]string{}, map[string]bool{}
	for i, b := range bases {
		if b.Name != "" {
			names[i] = b.Name
			continue
		} else if filepath.Base(b.Path) != b.ETag {
			names[i], _ = filepath.Rel(localDir, b.Path)
			continue
		}
		if dir := filepath.Dir(b.Path); !walked[dir] {
			walked[dir] = true
			snapshots := os.DirFS(filepath.Join(dir, "..", "snapshots"))
			_ = fs.WalkDir(snapshots, ".", func(name string, _ fs.DirEntry, _ error) error {
				if target, err := fs.ReadLink(snapshots, name); err == nil {
					_, links[filepath.Base(target)], _ = strings.Cut(name, "/")
				}
				return nil
			})
		}
		names[i] = links[b.ETag]
	}
	return names
}
