package storage

import (
	"strings"
	"unicode"

	"granary/internal/catalog"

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

func init() { catalog.RegisterCommand(catalog.V2, "RenameDomains", RenameDomains{}) }

// RenameDomains moves every host of one failure domain to another.
type RenameDomains struct{ To map[string]string }

// Apply implements Command.
func (c RenameDomains) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, n := range nodes.Scan(tx.View, nil, nil) {
		if to, ok := c.To[n.Domain]; ok {
			n.Domain = to
			putNode(tx, n)
		}
	}
	updateDomainCap(tx)
	return struct{}{}, nil
}

// updateDomainCap sets Meta.DomainCap, the most shards of one bundle that a failure domain may have.
// It picks the lowest value, from 8 up, at which a bundle can be placed with a few hosts to spare.
func updateDomainCap(tx *catalog.Tx) {
	const tightest, wanted = 8, Shards + 6
	sizes, usable := map[string]int{}, 0
	for _, n := range nodes.Scan(tx.View, nil, nil) {
		if n.Role == Host && !n.Lost && !n.Draining && !n.Trial.Bars() {
			usable++
			if n.Domain != "" {
				sizes[n.Domain]++
			}
		}
	}
	for tx.Meta().DomainCap = tightest; tx.Meta().DomainCap < Shards; tx.Meta().DomainCap++ {
		room := usable
		for _, size := range sizes {
			room -= max(size-tx.Meta().DomainCap, 0)
		}
		if room >= min(wanted, usable) {
			return
		}
	}
}
