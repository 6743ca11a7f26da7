package gitrules

import (
	"regexp"
	"strings"
	"testing"
)

// FuzzEscaping compares with the regular expressions that earlier releases use, since all replicas must write the same rules.
func FuzzEscaping(f *testing.F) {
	for c := range 256 {
		f.Add(string([]byte{byte(c)}))
		f.Add(string([]byte{'a', byte(c), byte(c), 'z'}))
	}
	f.Add("")
	f.Add(`#!é [*?]\"`)
	special, plain, inQuotes := regexp.MustCompile(`^[!#]|[*?[\\]`), regexp.MustCompile(`^[!#-~]*$`), strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	f.Fuzz(func(t *testing.T, text string) {
		if got, want := literal(text), special.ReplaceAllString(text, `\$0`); got != want {
			t.Errorf("the pattern for %q is %q, and was %q", text, got, want)
		}
		want := text
		if !plain.MatchString(text) {
			want = `"` + inQuotes.Replace(text) + `"`
		}
		if got := quote(text); got != want {
			t.Errorf("%q is quoted as %q, and was as %q", text, got, want)
		}
	})
}

// A regular expression allocates as it goes, and takes ten times what a commit is charged.
func TestEscapingAPlainPathCopiesNothing(t *testing.T) {
	path := strings.Repeat("folder/", 100)
	if n := testing.AllocsPerRun(10, func() { quote(literal(path)) }); n > 0 {
		t.Errorf("it allocates %v times", n)
	}
}
