package modelcard

// JSON writers escape a slash, and write some characters as two escaped surrogates. Python reads both in YAML's double
// quotes, and our parser refuses them. Only the parser knows what is in double quotes. So the backslash of each such escape is
// hidden from it, and dealt with afterwards.

import (
	"encoding/json"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

const hiddenBackslash = "\uf8fe" // a character for private use

var (
	// jsonEscape also matches an escaped backslash, so that its second half starts no escape.
	jsonEscape    = regexp.MustCompile(`\\(?:\\|/|u[dD][89a-fA-F][0-9a-fA-F]{2})`)
	hiddenEscapes = regexp.MustCompile(`(?:` + hiddenBackslash + `(?:/|u[0-9a-fA-F]{4}))+`)
)

// parseYAML is yaml.Unmarshal with all of JSON's escapes.
func parseYAML(text string) (doc yaml.Node, err error) {
	hide := !strings.Contains(text, hiddenBackslash)
	if hide {
		text = jsonEscape.ReplaceAllStringFunc(text, func(escape string) string {
			if escape == `\\` {
				return escape
			}
			return hiddenBackslash + escape[1:]
		})
	}
	if err = yaml.Unmarshal([]byte(text), &doc); err == nil && hide {
		reveal(&doc)
	}
	return doc, err
}

func reveal(n *yaml.Node) {
	if n.Style&yaml.DoubleQuotedStyle == 0 {
		n.Value = strings.ReplaceAll(n.Value, hiddenBackslash, `\`)
	} else {
		n.Value = hiddenEscapes.ReplaceAllStringFunc(n.Value, func(escapes string) (text string) {
			_ = json.Unmarshal([]byte(`"`+strings.ReplaceAll(escapes, hiddenBackslash, `\`)+`"`), &text) // the pattern matches only valid ones
			return text
		})
	}
	for _, child := range n.Content {
		reveal(child)
	}
}
