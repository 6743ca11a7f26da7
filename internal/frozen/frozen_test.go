package frozen

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"
)

func TestTextIsHandledAsTheReleasesDid(t *testing.T) {
	if unicode.Version != "15.0.0" {
		t.Skip("this Go has another Unicode, so only TestResultsNeverChange applies")
	}
	for r := range unicode.MaxRune + 1 {
		s, same, next := string(r), string(unicode.SimpleFold(r)), string(r+1)
		if isPrint(r) != unicode.IsPrint(r) || IsControl(r) != unicode.IsControl(r) || TrimSpace(s) != strings.TrimSpace(s) ||
			toLower.apply(r) != unicode.ToLower(r) || toUpper.apply(r) != unicode.ToUpper(r) ||
			!EqualFold(s, same) || EqualFold(s, next) != strings.EqualFold(s, next) || !strings.EqualFold(s, string(toFolded.apply(r))) {
			t.Fatalf("%U is handled differently", r)
		}
	}
	const format = "%q %.3q %+q %s %v %q %5d"
	for _, s := range []string{"", `\u00e9\\é"`, "é\xff\ufffd\x00\u00ad\u0085", "\U0001f600\U0001fae9.txt"} {
		if got, want := Sprintf(format, s, s, s, s, nil, []string{s}, 7), fmt.Sprintf(format, s, s, s, s, nil, []string{s}, 7); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// The digest is that of Go 1.26's functions and of go-humanize 1.1.0.
func TestResultsNeverChange(t *testing.T) {
	var all strings.Builder
	for r := range rune(0x34000) {
		all.WriteRune(r)
	}
	sum, rng := sha256.New(), rand.NewPCG(1, 1)
	fmt.Fprint(sum, Sprintf("%q", all.String()), ToLower(all.String()), ToUpper(all.String()))
	for i := range uint64(20_000) {
		for _, n := range []uint64{i, i * 5e4, i * 5e7, i * 5e10, 1e6 - i, 1e9 - i, 1e12 - i, 1e15 - i, 1e18 - i, rng.Uint64() >> (i % 64)} {
			fmt.Fprint(sum, Bytes(n))
		}
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)); got != "ff99fb6792fa932ed0534cb874972e65535533fd936cc284fd40a1fc76e7bb0e" {
		t.Errorf("the digest is %s", got)
	}
}
