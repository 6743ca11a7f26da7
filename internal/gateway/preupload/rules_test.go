package preupload

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/gittest"
	"granary/internal/must"
)

func TestLFSRulesAgreeWithGit(t *testing.T) {
	dir, git := gittest.NewRepo(t)
	some := gittest.Picker()
	for range 300 {
		var text string
		for range 4 {
			text += some(1, "", "", "", "", "!", "/", "#", " ") +
				some(1, "", some(3, "/", "a", "b", "*", "**", "?", "*.bin", "a*", "[ab]", "[!a]", "a[[:space:]]b", `\[x]`)+some(1, "", "", "", "/"), `"a b"`, "*") +
				some(1, "", " ", "\t") + some(2, " ", "filter=lfs", "filter=lfs", "-filter", "!filter", "filter=other", "-text") + some(1, "", "\n", "\r\n")
		}
		paths := make([]string, 60)
		for i := range paths {
			paths[i] = some(4, "/", "a", "b", "c", "ab", "a.bin", "[x]", "a b", "#a")
		}
		must.Do(os.WriteFile(filepath.Join(dir, trees.AttributesPath), []byte(text), 0o600))
		answers := strings.Split(git(strings.Join(paths, "\x00"), "check-attr", "-z", "--stdin", "filter"), "\x00")
		rules := gitrules.Compile(gitrules.LFSRules(text))
		for i, path := range paths {
			if want := answers[3*i+2]; must.Get(matches(t.Context(), rules, path, false)) != (want == "lfs") {
				t.Fatalf("with %q, git says %s of %q", text, want, path)
			}
		}
	}
}

func TestGitReadsAddedRulesAsMeant(t *testing.T) {
	dir, git := gittest.NewRepo(t)
	some, own := gittest.Picker(), "*.bin -filter"
	name := func() string {
		return some(4, "", "a", " ", `"`, "#", "!", "*", "?", "[", "]", `\`, "é", "\u00a0", ".x", ".bin", "'", "[attr]")
	}
	// The counts reach each width of rule. Only the first is exact.
	for _, shape := range []struct{ files, folders, tops, names int }{{100, 100, 100, 100}, {2000, 2000, 9, 20}, {2000, 3, 3, 2000}, {2000, 2000, 9, 2000}, {3000, 3000, 3000, 3000}} {
		pick := func(n int) (names []string) {
			for i := range n {
				names = append(names, some(1, "", name()+strconv.Itoa(i)+name(), strconv.Itoa(i)+name(), name()+strconv.Itoa(i)))
			}
			return names
		}
		tops, folders, names := pick(shape.tops), pick(shape.folders), pick(shape.names)
		var large, others []string
		for i := range shape.files {
			large = append(large, tops[i%len(tops)]+"/"+folders[i%len(folders)]+"/"+names[i%len(names)])
			if shape.files == 100 {
				large = append(large, names[i])
				others = append(others, "b/"+names[i], strings.NewReplacer("*", "b", "?", "b", `\`, "").Replace(names[i]))
			}
		}
		text := must.Get(gitrules.Cover(own, large, func(int) error { return nil }))
		if again := must.Get(gitrules.Cover(text, large, func(int) error { return nil })); again != text || len(text) > 80<<10 || gitrules.WithoutAdded(text) != own+"\n" {
			t.Fatalf("%v: the rules have %d bytes, and then %d", shape, len(text), len(again))
		}
		must.Do(os.WriteFile(filepath.Join(dir, trees.AttributesPath), []byte(text), 0o600))
		paths := append(others, large...)
		answers := strings.Split(git(strings.Join(paths, "\x00"), "check-attr", "-z", "--stdin", "filter"), "\x00")
		for i, path := range paths {
			if (answers[3*i+2] == "lfs") != slices.Contains(large, path) {
				t.Fatalf("%v: git says %s of %q", shape, answers[3*i+2], path)
			}
		}
	}
}

func TestRawWeightsAreLargeWithoutANul(t *testing.T) {
	weights := make([]byte, 512)
	for i := range weights {
		weights[i] = []byte{byte(1 + i*37%255), 0x3c}[i%2]
	}
	for sample, want := range map[string]bool{string(weights): true, strings.Repeat("\x1b[1mcaf\xe9\x1b[0m\t\r\n", 30): false} {
		if (File{Path: "c/0/0", Size: leastPatched, Sample: []byte(sample)}).isLarge(false) != want {
			t.Errorf("a file that starts with %.20q is large: %v", sample, !want)
		}
	}
}
