package storage

import "testing"

func TestDomainsAreEqualHoweverTyped(t *testing.T) {
	for want, spellings := range map[string][]string{
		"provider-a":  {"provider-a", "Provider-A ", "\tPROVIDER–A", "ｐｒｏｖｉｄｅｒ-a", "\ufeffprovider-a\u200b"},
		"zürich west": {"Zürich  West", "zu\u0308rich\u00a0west", "ZU\u200b\u0308RICH WEST\n"},
		"strasse":     {"Straße"},
		"provider-b":  {"provider-b"},
		"":            {" ", "\u200b"},
	} {
		for _, typed := range append(spellings, want) {
			if got := CanonicalDomain(typed); got != want {
				t.Errorf("%q became %q, want %q", typed, got, want)
			}
		}
	}
}
