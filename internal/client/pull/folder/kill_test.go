package folder

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/must"
)

// contents gives two revisions that change, keep, add and remove files, at the top and in folders.
func contents(version int) map[string]string {
	files := map[string]string{"same": "same"}
	for i := range 10 {
		for _, name := range []string{"shard", "deep/er/shard", fmt.Sprint("only-", version), fmt.Sprintf("of-%d/shard", version)} {
			files[fmt.Sprint(name, "-", i)] = fmt.Sprint(name, i, " of version ", version)
		}
	}
	return files
}

func commitOf(commit string, files map[string]string) Revision {
	rev := Revision{Commit: strings.Repeat(commit, 40), Line: "main"}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		rev.All = append(rev.All, hubapi.File{Path: name, Size: int64(len(files[name])), Large: true, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(files[name])))})
	}
	rev.Chosen = rev.All
	return rev
}

func pullInto(t *testing.T, dir string, version int, files map[string]string) {
	rev := commitOf(fmt.Sprint(version), files)
	must.Get(pullWith(t, Local(dir, theRepo), rev, files, nil))
}

// readable returns every file that a program can open in dir, and counts the links there.
func readable(dir string) (files map[string]string, links int) {
	files = map[string]string{}
	must.Do(fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if name == ".cache" {
			return fs.SkipDir
		} else if err != nil || d.IsDir() {
			return err
		}
		if !d.Type().IsRegular() {
			links++
		}
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err == nil {
			files[name] = string(text)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}))
	return files, links
}

func TestAKilledPullLeavesOneWholeRevision(t *testing.T) {
	const childsFolder = "GRANARY_TEST_FOLDER"
	if dir := os.Getenv(childsFolder); dir != "" {
		for version := rand.N(2); ; version = 1 - version {
			fmt.Println("pulling") // which ends this process if the test is gone
			pullInto(t, dir, version, contents(version))
		}
	}
	dir := t.TempDir()
	pullInto(t, dir, 0, contents(0))
	began := time.Now()
	pullInto(t, dir, 1, contents(1))
	onePull, inode := time.Since(began), must.Get(os.Stat(dir))
	must.Do(os.WriteFile(filepath.Join(dir, "deep/own"), []byte("own"), 0o600))
	check := func() (version, links int) {
		files, links := readable(dir)
		own := files["deep/own"]
		delete(files, "deep/own")
		if strings.HasSuffix(files["shard-0"], "1") {
			version = 1
		}
		if own != "own" || !maps.Equal(files, contents(version)) {
			t.Fatalf("the user's file holds %q, and the rest is not one revision: %v", own, files)
		}
		return version, links
	}

	var midway [2]int // kills that left links, by the version that they show
	for kills := 0; kills < 100 || min(midway[0], midway[1]) < 10; kills++ {
		if kills == 5000 {
			t.Fatalf("too few kills came during a switch: %v", midway)
		}
		child := exec.CommandContext(t.Context(), must.Get(os.Executable()), "-test.run=^"+t.Name()+"$")
		child.Env, child.Stderr = append(os.Environ(), childsFolder+"="+dir), os.Stderr
		out := must.Get(child.StdoutPipe())
		must.Do(child.Start())
		must.Get(bufio.NewReader(out).ReadString('\n'))
		time.Sleep(rand.N(3 * onePull))
		must.Do(child.Process.Kill())
		err := child.Wait()
		if child.ProcessState.Exited() {
			t.Fatalf("a pull failed after a kill: %v", err)
		}
		if version, links := check(); links > 0 {
			midway[version]++
		}
	}
	pullInto(t, dir, 0, contents(0))
	if version, links := check(); version != 0 || links > 0 || !os.SameFile(inode, must.Get(os.Stat(dir))) {
		t.Errorf("a finished pull left version %d and %d links, or another folder", version, links)
	}
}

func TestAnUndoneSwitchKeepsTheUsersLinkAndLaterEdits(t *testing.T) {
	dir := t.TempDir()
	pullInto(t, dir, 0, map[string]string{"in/real": "real", "edited": "old"})
	must.Do(os.Symlink("real", filepath.Join(dir, "in/link")))
	want := map[string]string{"in/real": "real", "in/link": "real", "edited": "mine"}

	l, names := Local(dir, theRepo).(*local), []string{"in/link", "edited"}
	must.Do(l.Lock(t.Context(), func(string) {}))
	must.Do(l.linkSides(t.Context(), nil, names))
	must.Do(l.root.Remove("in/link"))
	must.Do(l.root.Symlink(l.linkTarget("in/link"), "in/link"))
	l.Close()
	must.Do(os.Remove(filepath.Join(dir, "edited")))
	must.Do(os.WriteFile(filepath.Join(dir, "edited"), []byte("mine"), 0o600))

	next := Local(dir, theRepo)
	defer next.Close()
	must.Do(next.Lock(t.Context(), func(string) {}))
	if files, links := readable(dir); !maps.Equal(files, want) || links != 1 {
		t.Errorf("the folder holds %v and %d links", files, links)
	}
}

func TestFilesAndFoldersTakeEachOthersPlaces(t *testing.T) {
	dir := t.TempDir()
	for version, want := range []map[string]string{{"a": "1", "b/c/d": "2"}, {"a/b/c": "3", "b": "4"}, {"a/b": "5", "b/c": "6"}} {
		pullInto(t, dir, version, want)
		if files, links := readable(dir); !maps.Equal(files, want) || links > 0 {
			t.Fatalf("version %d left %v and %d links", version, files, links)
		}
	}
}
