package known

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"granary/internal/must"
)

func TestTheListOfKnownIssuesNamesEveryScriptAndNoOther(t *testing.T) {
	var listed []string
	for _, link := range regexp.MustCompile(`\.\./test/known/(\w+/\w+)\.py`).FindAllStringSubmatch(string(must.Get(os.ReadFile("../../docs/known-issues.md"))), -1) {
		listed = append(listed, link[1])
	}
	for _, name := range slices.Concat(listed, Scripts()) {
		if !slices.Contains(listed, name) || !slices.Contains(Scripts(), name) {
			t.Errorf("%s must be both a script and on the list", name)
		}
	}
}
