package preupload

import (
	"context"
	"strings"

	"granary/internal/format/gitrules"
	"granary/internal/gateway/api"
	"granary/internal/gateway/repowrite"
)

const maxRule = 2 << 10 // bytes

// gitignore is the rules of a repository's root .gitignore.
type gitignore struct{ rules *gitrules.Set }

// parseGitignore reads the lines as git does: a line ends at a zero byte, and trailing spaces count only if they are
// escaped.
func parseGitignore(ctx context.Context, text string) (gitignore, error) {
	if len(text) > gitrules.MaxFile {
		return gitignore{}, api.Invalid("%s can have at most %d bytes", repowrite.GitignorePath, gitrules.MaxFile)
	}
	var rules []gitrules.Rule
	for line := range strings.Lines(gitrules.WithoutBOM(text)) {
		line = strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")
		line, _, _ = strings.Cut(line, "\x00")
		trimmed := strings.TrimRight(line, " ")
		if escapes := len(trimmed) - len(strings.TrimRight(trimmed, `\`)); escapes%2 == 1 && trimmed != line {
			trimmed += " "
		}
		if trimmed == "" || trimmed[0] == '#' {
			continue
		}
		if len(rules) == maxRules || len(trimmed) > maxRule {
			return gitignore{}, api.Invalid("%s can have at most %d rules, of %d bytes each", repowrite.GitignorePath, maxRules, maxRule)
		}
		glob, negated := strings.CutPrefix(trimmed, "!")
		rules = append(rules, gitrules.Rule{Glob: glob, Negated: negated})
	}
	set, err := compileRules(ctx, rules)
	return gitignore{set}, err
}

// ignores reports whether the file, or a folder above it, is ignored. It fails only if ctx ends.
func (g gitignore) ignores(ctx context.Context, path string) (bool, error) {
	end := -1
	for part := range strings.SplitSeq(path, "/") {
		end += 1 + len(part)
		if ignored, err := matches(ctx, g.rules, path[:end], end < len(path)); ignored || err != nil {
			return ignored, err
		}
	}
	return false, nil
}
