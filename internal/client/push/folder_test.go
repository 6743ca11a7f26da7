package push

import (
	"os"
	"path/filepath"
	"testing"

	"granary/internal/must"
)

func TestAFolderThatCanHaveNoChosenFileMayGoDuringTheListing(t *testing.T) {
	for _, test := range []struct {
		include, exclude []string
		fails            bool
	}{
		{include: []string{"a/*", "new/deep/*.bin"}}, {include: []string{"[a]/*", "new/"}, exclude: []string{"old/"}}, {exclude: []string{"o*"}},
		{fails: true}, {include: []string{"a/*", "*.bin"}, fails: true}, {exclude: []string{"old", "old/*.bin"}, fails: true},
	} {
		root := t.TempDir()
		for _, folder := range []string{"a", "new/deep", "old"} {
			must.Do(os.MkdirAll(filepath.Join(root, folder), 0o700))
		}
		must.Do(os.WriteFile(filepath.Join(root, "new/deep/w.bin"), nil, 0o600))
		must.Do(os.Symlink("nowhere", filepath.Join(root, "a/link"))) // The push tells of it before it comes to the old folder.
		p := &Pusher{Include: test.include, Exclude: test.exclude, Say: func(string) { must.Do(os.Remove(filepath.Join(root, "old"))) }}
		if files, err := p.list(root); (err != nil) != test.fails || len(files) != 1 {
			t.Errorf("%+v: %d files were listed, and then %v", test, len(files), err)
		}
	}
}
