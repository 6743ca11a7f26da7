package storage

import (
	"maps"
	"slices"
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
//
// It loosens the cap so that new bundles can do without the full hosts, if the others are enough for one. Full hosts
// never tighten it, since they keep their shards and may take rebuilt ones.
func updateDomainCap(tx *catalog.Tx) {
	var usable, withRoom []string
	for _, n := range nodes.Scan(tx.View, nil, nil) {
		if n.Role == Host && !n.Lost && !n.Draining && !n.Trial.Bars() {
			usable = append(usable, n.Domain)
			if !n.Full {
				withRoom = append(withRoom, n.Domain)
			}
		}
	}
	tx.Meta().DomainCap = domainCapFor(usable)
	if len(withRoom) >= Shards {
		tx.Meta().DomainCap = max(tx.Meta().DomainCap, domainCapFor(withRoom))
	}
}

// domainCapFor takes the failure domain of each host. It returns the lowest cap, from 8 up, at which a bundle can be
// placed on those hosts with a few to spare.
func domainCapFor(hosts []string) (limit int) {
	const tightest, wanted = 8, Shards + 6
	sizes := map[string]int{}
	for _, domain := range hosts {
		if domain != "" {
			sizes[domain]++
		}
	}
	for limit = tightest; limit < Shards; limit++ {
		room := len(hosts)
		for _, size := range slices.Sorted(maps.Values(sizes)) {
			room -= max(size-limit, 0)
		}
		if room >= min(wanted, len(hosts)) {
			break
		}
	}
	return limit
}
