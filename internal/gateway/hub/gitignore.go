package hub

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
)

const (
	gitignorePath = ".gitignore"
	maxGitignore  = 256 << 10
	maxRules      = 10_000
	maxRule       = 2 << 10
	// These give the memory that the rules take once they are compiled and have been run.
	memoryPerRule, memoryPerRuleByte = 2 << 10, 256
)

// gitignore is the rules of a repository's root .gitignore. Each becomes a
// regular expression, so that no pattern takes more than linear time.
type gitignore []ignoreRule

type ignoreRule struct {
	pattern             *regexp.Regexp
	negated, onlyFolder bool
	anchored            bool // it is matched against the whole path, not the last part
}

// parseGitignore skips malformed rules, which in git match nothing.
func parseGitignore(ctx context.Context, text string) (rules gitignore, _ error) {
	if len(text) > maxGitignore {
		return nil, api.Invalid("%s can have at most %d bytes", gitignorePath, maxGitignore)
	}
	var lines []string
	var size int64
	for line := range strings.Lines(strings.TrimPrefix(text, bom)) {
		line = strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")
		trimmed := strings.TrimRight(line, " ")
		if escapes := len(trimmed) - len(strings.TrimRight(trimmed, `\`)); escapes%2 == 1 && trimmed != line {
			trimmed += " "
		}
		if trimmed == "" || trimmed[0] == '#' {
			continue
		}
		if len(lines) == maxRules || len(trimmed) > maxRule {
			return nil, api.Invalid("%s can have at most %d rules, of %d bytes each", gitignorePath, maxRules, maxRule)
		}
		lines, size = append(lines, trimmed), size+int64(memoryPerRule+memoryPerRuleByte*len(trimmed))
	}
	if err := memory.Use(ctx, size); err != nil {
		return nil, err
	}
	for _, line := range lines {
		var rule ignoreRule
		line, rule.negated = strings.CutPrefix(line, "!")
		line, rule.onlyFolder = strings.CutSuffix(line, "/")
		rule.anchored = strings.Contains(line, "/")
		if rule.pattern = compileGlob(strings.TrimPrefix(line, "/")); rule.pattern != nil {
			rules = append(rules, rule)
		}
	}
	return rules, nil
}

var globToken = regexp.MustCompile(`(?s)\*+|\\.|\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]\\])*\]|.`)

func compileGlob(glob string) *regexp.Regexp {
	var re strings.Builder
	tokens := globToken.FindAllString(glob, -1)
	for i := 0; i < len(tokens); i++ {
		token := tokens[i]
		wholePart := strings.HasPrefix(token, "**") && (i == 0 || tokens[i-1] == "/")
		switch {
		case wholePart && i+1 == len(tokens):
			re.WriteString(".*")
		case wholePart && tokens[i+1] == "/":
			re.WriteString("(?:.*/)?")
			i++
		case token[0] == '*':
			re.WriteString("[^/]*")
		case token == "?":
			re.WriteString("[^/]")
		case token == "[" || token == `\`:
			return nil
		case token[0] == '[':
			re.WriteString(globClass(token[1 : len(token)-1]))
		default:
			re.WriteString(regexp.QuoteMeta(strings.TrimPrefix(token, `\`)))
		}
	}
	compiled, _ := regexp.Compile("(?s)^" + re.String() + "$")
	return compiled
}

var escapedLetter = regexp.MustCompile(`(\\\\)|\\([^[:punct:]])`)

// globClass translates the inside of a bracket expression.
func globClass(set string) string {
	set = escapedLetter.ReplaceAllString(set, "$1$2")
	if strings.HasPrefix(set, "!") || strings.HasPrefix(set, "^") {
		rest := set[1:]
		if strings.HasPrefix(rest, "]") || strings.HasPrefix(rest, "-") {
			rest = `\` + rest
		}
		return "[^/" + rest + "]"
	}
	return "[" + set + "]"
}

// ignores reports whether the file, or a folder above it, is ignored. It fails only if ctx ends.
func (g gitignore) ignores(ctx context.Context, path string) (bool, error) {
	end := -1
	for part := range strings.SplitSeq(path, "/") {
		end += 1 + len(part)
		for _, rule := range slices.Backward(g) {
			if err := ctx.Err(); err != nil {
				return false, err
			}
			subject := part
			if rule.anchored {
				subject = path[:end]
			}
			if (end < len(path) || !rule.onlyFolder) && rule.pattern.MatchString(subject) {
				if !rule.negated {
					return true, nil
				}
				break
			}
		}
	}
	return false, nil
}
