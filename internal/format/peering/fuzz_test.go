package peering

import (
	"crypto/ed25519"
	"testing"
)

func FuzzOnlyTheSignedTicketOpens(f *testing.F) {
	key, other := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed([]byte{0: 1, 31: 0})
	want := Ticket{SwarmID{1}, Key{2}, 3}
	good := want.Sign(key)
	f.Add(good)
	f.Add(Ticket{Issued: 4}.Sign(other))
	f.Fuzz(func(t *testing.T, text string) {
		if got, ok := OpenTicket(text, Key(key.Public().(ed25519.PublicKey))); ok && got != want || !ok && text == good {
			t.Fatalf("got %+v, %t", got, ok)
		}
	})
}
