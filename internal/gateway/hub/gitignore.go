package hub

import (
	"context"
	"strings"

	"granary/internal/gateway/api"
)

const gitignorePath = ".gitignore"

// gitignore is the rules of a repository's root .gitignore.
type gitignore []globRule

func parseGitignore(ctx context.Context, text string) (gitignore, error) {
	if len(text) > maxRuleFile {
		return nil, api.Invalid("%s can have at most %d bytes", gitignorePath, maxRuleFile)
	}
	var rules []globRule
	for line := range strings.Lines(strings.TrimPrefix(text, bom)) {
		line = strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")
		trimmed := strings.TrimRight(line, " ")
		if escapes := len(trimmed) - len(strings.TrimRight(trimmed, `\`)); escapes%2 == 1 && trimmed != line {
			trimmed += " "
		}
		if trimmed == "" || trimmed[0] == '#' {
			continue
		}
		if len(rules) == maxRules || len(trimmed) > maxRule {
			return nil, api.Invalid("%s can have at most %d rules, of %d bytes each", gitignorePath, maxRules, maxRule)
		}
		glob, negated := strings.CutPrefix(trimmed, "!")
		rules = append(rules, globRule{glob: glob, negated: negated})
	}
	return compileRules(ctx, rules)
}

// ignores reports whether the file, or a folder above it, is ignored. It fails only if ctx ends.
func (g gitignore) ignores(ctx context.Context, path string) (bool, error) {
	end := -1
	for part := range strings.SplitSeq(path, "/") {
		end += 1 + len(part)
		if ignored, err := lastMatch(ctx, g, path[:end], end < len(path)); ignored || err != nil {
			return ignored, err
		}
	}
	return false, nil
}
