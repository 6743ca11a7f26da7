package rpc

import (
	"context"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestBulkArrivesWholeAndTheAnswerComesEvenIfItIsLeftUnread(t *testing.T) {
	const sumFirst BulkMethod[int64, uint32] = "/sum"
	mux := http.NewServeMux()
	sumFirst.Handle(mux, func(_ context.Context, n int64, bulk io.Reader) (uint32, error) {
		sum := crc32.NewIEEE()
		_, err := io.CopyN(sum, bulk, n)
		return sum.Sum32(), err
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	c, bulk, rng := NewClient(NewSecret(), "gateway-0"), make([]byte, 8<<20), rand.NewChaCha8([32]byte{})
	for _, n := range []int64{8 << 20, 1, 0} {
		rng.Read(bulk)
		if got, err := sumFirst.Call(t.Context(), c, Peer{Name: "stager-0", URL: server.URL}, n, bulk); err != nil || got != crc32.ChecksumIEEE(bulk[:n]) {
			t.Errorf("the first %d bytes gave %x, %v", n, got, err)
		}
	}
}
