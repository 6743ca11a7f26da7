package signed

import (
	"testing"

	"granary/internal/rpc"
)

func FuzzOnlyWhatWasSignedOpens(f *testing.F) {
	keys := rpc.Secret{1}.Signing()
	codec := New[string](keys, "urls")
	f.Add(codec.Sign("signed"))
	f.Add(New[string](keys, "tokens").Sign("for another purpose"))
	f.Add(New[string](rpc.Secret{2}.Signing(), "urls").Sign("by another cluster"))
	f.Fuzz(func(t *testing.T, text string) {
		if got, ok := codec.Open(text); ok && got != "signed" {
			t.Fatalf("%q was accepted", got)
		}
		if got, ok := codec.Open(codec.Sign(text)); !ok || got != text {
			t.Fatalf("it came back as %q", got)
		}
	})
}
