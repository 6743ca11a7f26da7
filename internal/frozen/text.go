// Package frozen handles text as Go 1.26 does, whichever Go builds it. Go's own functions follow the latest Unicode,
// so control nodes of two builds would store different bytes. test/layers holds the catalog to this package.
package frozen

import (
	"cmp"
	"slices"
	"strings"
)

// mapping is runs of characters, in order. A run adds delta to every step-th character from first to last.
type mapping []run

type run struct{ first, last, step, delta rune }

func (m mapping) apply(r rune) rune {
	i := 0
	if r >= m[1].first { // ASCII needs no search
		i, _ = slices.BinarySearchFunc(m, r, func(x run, r rune) int { return cmp.Compare(x.last, r) })
	}
	if i < len(m) && m[i].first <= r && r <= m[i].last && (r-m[i].first)%m[i].step == 0 {
		return r + m[i].delta
	}
	return r
}

// ToLower stands in for strings.ToLower.
func ToLower(s string) string { return strings.Map(toLower.apply, s) }

// ToUpper stands in for strings.ToUpper.
func ToUpper(s string) string { return strings.Map(toUpper.apply, s) }

// EqualFold stands in for strings.EqualFold.
func EqualFold(a, b string) bool {
	return a == b || strings.Map(toFolded.apply, a) == strings.Map(toFolded.apply, b)
}

const spaces = " \t\n\v\f\r\u0085\u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a\u2028\u2029\u202f\u205f\u3000"

// TrimSpace stands in for strings.TrimSpace.
func TrimSpace(s string) string { return strings.Trim(s, spaces) }

// IsControl stands in for unicode.IsControl.
func IsControl(r rune) bool { return 0 <= r && r < 0x20 || 0x7f <= r && r < 0xa0 }

func isPrint(r rune) bool {
	edgesUpTo, _ := slices.BinarySearch(printEdges, r+1)
	return edgesUpTo%2 == 1
}
