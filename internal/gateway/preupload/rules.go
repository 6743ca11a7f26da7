package preupload

import (
	"context"
	"strings"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
)

// maxRules is how many rules of one file a request matches paths against.
const maxRules = 10_000

// compileRules compiles rules, and charges their memory to the request.
func compileRules(ctx context.Context, rules []gitrules.Rule) (*gitrules.Set, error) {
	return gitrules.Compile(rules), memory.Use(ctx, gitrules.Memory(rules))
}

// matches reports whether the last rule for the file or folder is not negated. It fails only if ctx ends.
func matches(ctx context.Context, rules *gitrules.Set, path string, folder bool) (bool, error) {
	verdict, err := rules.Match(path, folder, func(int) error { return ctx.Err() })
	return verdict == gitrules.Matched, err
}

// lfsRulesAt reads the rules by which a revision's .gitattributes gives files to git-lfs. The default rules apply if
// that file is absent or cannot be read. Rules beyond the limits are left out.
func lfsRulesAt(repo reporead.Reader, at revisions.Commit) (*gitrules.Set, error) {
	e, err := repo.Stat(at, trees.AttributesPath)
	if err != nil || !e.IsFile() {
		return gitrules.DefaultRules, err
	}
	text, ok := repo.Attributes(e)
	if !ok || text == gitrules.Defaults {
		return gitrules.DefaultRules, nil
	} else if e.Size > gitrules.MaxFile {
		text = text[:strings.LastIndexByte(text, '\n')+1]
	}
	rules := gitrules.LFSRules(gitrules.WithoutBOM(text))
	return compileRules(repo.Request.Context(), rules[:min(len(rules), maxRules)])
}
