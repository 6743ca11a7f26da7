package hub

import (
	"regexp"
	"slices"
	"strings"
)

const (
	gitignorePath = ".gitignore"
	maxGitignore  = 256 << 10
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
func parseGitignore(text string) (rules gitignore, _ error) {
	if len(text) > maxGitignore {
		return nil, invalid("%s can have at most %d bytes", gitignorePath, maxGitignore)
	}
	for line := range strings.Lines(strings.TrimPrefix(text, bom)) {
		line = strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")
		trimmed := strings.TrimRight(line, " ")
		if escapes := len(trimmed) - len(strings.TrimRight(trimmed, `\`)); escapes%2 == 1 && trimmed != line {
			trimmed += " "
		}
		if trimmed == "" || trimmed[0] == '#' {
			continue
		}
		var rule ignoreRule
		line, rule.negated = strings.CutPrefix(trimmed, "!")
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

// ignores reports whether the file, or a folder above it, is ignored.
func (g gitignore) ignores(path string) bool {
	end := -1
	for part := range strings.SplitSeq(path, "/") {
		end += 1 + len(part)
		for _, rule := range slices.Backward(g) {
			subject := part
			if rule.anchored {
				subject = path[:end]
			}
			if (end < len(path) || !rule.onlyFolder) && rule.pattern.MatchString(subject) {
				if !rule.negated {
					return true
				}
				break
			}
		}
	}
	return false
}
