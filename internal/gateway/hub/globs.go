package hub

// This file matches paths against git's patterns, for .gitignore and .gitattributes.

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"granary/internal/gateway/memory"
)

// Limits of a file of rules.
const (
	maxRuleFile = 256 << 10
	maxRules    = 10_000
	maxRule     = 2 << 10
	// These give the memory that the rules take once they are compiled and have been run.
	memoryPerRule, memoryPerRuleByte = 2 << 10, 256
)

// globRule is one pattern. It becomes a regular expression, so that none takes more than linear time.
type globRule struct {
	glob    string
	negated bool

	pattern    *regexp.Regexp
	onlyFolder bool
	anchored   bool // it is matched against the whole path, not the last part
}

// compileRules drops malformed rules, which in git match nothing.
func compileRules(ctx context.Context, rules []globRule) ([]globRule, error) {
	var size int64
	for _, rule := range rules {
		size += int64(memoryPerRule + memoryPerRuleByte*len(rule.glob))
	}
	if err := memory.Use(ctx, size); err != nil {
		return nil, err
	}
	for i := range rules {
		rule := &rules[i]
		rule.glob, rule.onlyFolder = strings.CutSuffix(rule.glob, "/")
		rule.anchored = strings.Contains(rule.glob, "/")
		rule.pattern = compileGlob(strings.TrimPrefix(rule.glob, "/"))
	}
	return slices.DeleteFunc(rules, func(rule globRule) bool { return rule.pattern == nil }), nil
}

// lastMatch reports whether a rule matches the file or folder, and the last that does is not negated. It fails only if ctx ends.
func lastMatch(ctx context.Context, rules []globRule, path string, folder bool) (bool, error) {
	name := path[strings.LastIndexByte(path, '/')+1:]
	for _, rule := range slices.Backward(rules) {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		subject := name
		if rule.anchored {
			subject = path
		}
		if (folder || !rule.onlyFolder) && rule.pattern.MatchString(subject) {
			return !rule.negated, nil
		}
	}
	return false, nil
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
