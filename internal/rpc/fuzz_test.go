package rpc

import (
	"strings"
	"testing"
)

func FuzzAProofIsForOneCallerAndOneKey(f *testing.F) {
	secret := Secret{1}
	host, caller := secret.Reissue("host-0", 7), secret.Member("stager-0")
	proof := func(from Identity, serial uint64) string {
		return strings.TrimPrefix(from.proof(keyName(host.Name, serial)), proofScheme)
	}
	good := proof(caller, 7)
	for _, seed := range []string{good, proof(caller, 0), proof(Secret{2}.Member(caller.Name), 7)} {
		f.Add(seed, caller.Name)
	}
	f.Add(good, "gateway-0")
	f.Fuzz(func(t *testing.T, text, name string) {
		// Base64 skips line ends.
		if same := strings.NewReplacer("\r", "", "\n", "").Replace(text) == good && name == caller.Name; host.accepts(text, name) != same {
			t.Fatalf("it should be %t that this is accepted", same)
		}
	})
}
