package preupload

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/gittest"
	"granary/internal/gateway/repowrite"
	"granary/internal/must"
)

// spell makes each byte above ASCII a word, since git is too slow to wait for the fuzzer to find them. Valid UTF-8 stays.
func spell(text string, words ...string) string {
	var out strings.Builder
	for i, c := range text {
		if c == '\ufffd' {
			out.WriteString(words[int(text[i])%len(words)])
		} else {
			out.WriteRune(c)
		}
	}
	return out.String()
}

var ruleWords = []string{"a", "b", "/", "*", "**", "?", "[", "]", "[!", "-", `\`, `"`, "é", "\xe9", "[:alpha:]", "[:punct:]", " ", "\n",
	" filter=lfs\n", " -filter\n", "[attr]a ", "\u00a0"}

// pathsOf lists the valid paths among the lines, and some that short patterns tell apart.
func pathsOf(lines string) []string {
	paths := strings.Split(spell(lines, "a", "b", "/", "é", "\n", " ", "]", ".")+"\na\nb\nab\na/b\nb/a/b\né\naé\n-\n]\n[\n\\\na b\na.bin", "\n")
	return slices.DeleteFunc(paths, func(path string) bool { return trees.CheckPath(path) != nil || path[0] == ':' })
}

// gitsDisagree matches two stars that follow a name, which releases of git read differently.
var gitsDisagree = regexp.MustCompile(`[^/*\n]\*\*`)

func FuzzGitignoreAgreesWithGit(f *testing.F) {
	for _, text := range []string{"*.log\n!keep.log\n/a/**/[!b]\\ \n", "?\n", "[é][é]\n", "a[+-9]b\n/a[[:punct:]]b\n", "[b-a]\n", "[a-\\]]\n[]-a]\n", "[[:a]\n", "**\\/b\n", "a\x00b\n"} {
		f.Add(text, "a/x/keep.log")
	}
	f.Fuzz(func(t *testing.T, text, lines string) {
		text, paths := spell(text, ruleWords...), pathsOf(lines)
		rules, err := parseGitignore(t.Context(), text)
		if err != nil || gitsDisagree.MatchString(text) || strings.Contains(strings.Join(paths, ""), repowrite.GitignorePath) {
			return
		}
		dir, git := gittest.NewRepo(t)
		must.Do(os.WriteFile(filepath.Join(dir, repowrite.GitignorePath), []byte(text), 0o600))
		ignored := strings.Split(git(strings.Join(paths, "\x00"), "check-ignore", "-z", "--stdin"), "\x00")
		for _, path := range paths {
			if want := slices.Contains(ignored, path); must.Get(rules.ignores(t.Context(), path)) != want {
				t.Fatalf("with %q, git says %v of %q", text, want, path)
			}
		}
	})
}

// A checkout reads .gitattributes from the index. If that gives a large file no filter, the user gets its pointer.
func FuzzCheckoutFiltersEveryLargeFile(f *testing.F) {
	for _, text := range []string{
		"*.bin filter=lfs diff=lfs merge=lfs -text\n\"a b\" filter=lfs\nb/** -filter\n", "*.bin filter=lfs # weights\n", "*.bin filter=lfs, -text\n",
		byteOrderMark + "*.bin filter=lfs\n", "*.bin\u00a0filter=lfs\n\u00a0a filter=lfs\nb filter=lfs\u00a0\n", "? filter=lfs\n", "/a[+-9]b filter=lfs\n",
		"[attr]plain -filter\n* filter=lfs\n*.bin plain\n", "* filter=lfs\na x\n[attr]x y\n[attr]y !filter\n", "* filter=lfs\n[b-a] -filter\n",
		"*\x00.\x00b\x00\n\x00", `"\x61" filter=lfs`, `"\142"filter=lfs`, "a --filter\n* filter=lfs\nb -filter=lfs", strings.Repeat(" ", gitrules.MaxLine) + "a filter=lfs\n",
	} {
		f.Add(text, "w/model.dat\n#x \"y\"/[z]*")
	}
	f.Fuzz(func(t *testing.T, text, lines string) {
		text, paths := spell(text, ruleWords...), pathsOf(lines)
		if gitsDisagree.MatchString(text) {
			return
		}
		_, git := gittest.NewRepo(t)
		filters := func(text string) []string {
			git("", "update-index", "--add", "--cacheinfo", "100644", strings.TrimSpace(git(text, "hash-object", "-w", "--stdin")), trees.AttributesPath)
			return strings.Split(git(strings.Join(paths, "\x00"), "check-attr", "--cached", "-z", "--stdin", "filter"), "\x00")
		}
		free := func(int) error { return nil }
		covered := must.Get(gitrules.Cover(text, paths, free))
		rules, before, after := gitrules.Compile(gitrules.LFSRules(text)), filters(text), filters(covered)
		for i, path := range paths {
			if after[3*i+2] != "lfs" {
				t.Fatalf("%q became %q, which leaves out %q", text, covered, path)
			}
			// A macro is followed only as far as it may unset the filter.
			if want := before[3*i+2]; must.Get(matches(t.Context(), rules, path, false)) != (want == "lfs") && !strings.Contains(text, "[attr]") {
				t.Fatalf("with %q, git says %s of %q", text, want, path)
			}
		}
		if must.Get(gitrules.Cover(covered, paths, free)) != covered || gitrules.WithoutAdded(covered) != gitrules.WithoutAdded(text) {
			t.Fatalf("%q became %q, which needs more rules or has lost the user's", text, covered)
		}
	})
}
