package aesgcm

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

// fenced returns a page whose neighbours end the process if they are read or written.
func fenced(t *testing.T) []byte {
	n := os.Getpagesize()
	pages := must.Get(unix.Mmap(-1, 0, 3*n, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE))
	t.Cleanup(func() { must.Do(unix.Munmap(pages)) })
	must.Do(unix.Mprotect(pages[n:2*n], unix.PROT_READ|unix.PROT_WRITE))
	return pages[n : 2*n : 2*n]
}

func TestNothingOutsideAMessageIsTouched(t *testing.T) {
	plains, sealeds, contexts := fenced(t), fenced(t), fenced(t)
	for _, lanes := range widths() {
		k := newKey(make([]byte, 16), lanes)
		for n := range shortest + 2*longestGroup {
			for _, edge := range []func(page []byte, n int) []byte{
				func(page []byte, n int) []byte { return page[:n] },
				func(page []byte, n int) []byte { return page[len(page)-n:] },
			} {
				plain, context := edge(plains, n), edge(contexts, n%longestContext)
				sealed := k.Seal(edge(sealeds, n+TagLen)[:0], Nonce{}, context, plain)
				if err := k.Open(plain, Nonce{}, context, sealed); err != nil {
					t.Fatalf("%d lanes and %d bytes: %v", lanes, n, err)
				}
			}
		}
	}
}

func TestEveryBitOfTheTagCounts(t *testing.T) {
	for _, lanes := range widths() {
		k, plain := newKey(make([]byte, 32), lanes), make([]byte, shortest)
		sealed := k.Seal(nil, Nonce{}, nil, plain)
		for bit := range 8 * TagLen {
			sealed[shortest+bit/8] ^= 1 << (bit % 8)
			if k.Open(plain, Nonce{}, nil, sealed) == nil {
				t.Errorf("%d lanes: bit %d is not checked", lanes, bit)
			}
			sealed[shortest+bit/8] ^= 1 << (bit % 8)
		}
	}
}
