package catalog

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// CanonicalDomain is the one spelling of all names that differ only in case,
// spacing, invisible characters, the kind of dash, or Unicode form.
//
// No command may call it. Unicode's tables change from one release to the next,
// and replicas of different releases would then disagree.
func CanonicalDomain(name string) string {
	name = strings.Map(func(r rune) rune {
		switch {
		case unicode.IsSpace(r):
			return ' '
		case unicode.In(r, unicode.Cf, unicode.Cc):
			return -1
		case unicode.Is(unicode.Dash, r):
			return '-'
		}
		return r
	}, norm.NFKD.String(name))
	return strings.Join(strings.Fields(norm.NFKC.String(cases.Fold().String(name))), " ")
}

func init() { registerCommand(V2, "RenameDomains", RenameDomains{}) }

// RenameDomains moves every host of one failure domain to another.
type RenameDomains struct{ To map[string]string }

// Apply implements Command.
func (c RenameDomains) Apply(tx *Tx) (struct{}, error) {
	for _, n := range nodes.scan(tx.View, nil, nil) {
		if to, ok := c.To[n.Domain]; ok {
			n.Domain = to
			tx.putNode(n)
		}
	}
	tx.updateDomainCap()
	return struct{}{}, nil
}
