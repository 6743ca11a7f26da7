package kept

import (
	"net/http"
	"net/url"
	"testing"

	"granary/internal/must"
	"granary/internal/rpc"
)

func FuzzTransfer(f *testing.F) {
	f.Add("7", must.Get(url.Parse(transfer{7, 1, 2, 3, 4}.url(rpc.Peer{}))).RawQuery)
	parse := func(gen string, u *url.URL) (transfer, error) {
		r := &http.Request{URL: u}
		r.SetPathValue("gen", gen)
		return parseTransfer(r)
	}
	f.Fuzz(func(t *testing.T, gen, query string) {
		got, err := parse(gen, &url.URL{RawQuery: query})
		if err != nil {
			return
		}
		proven, err := parse(gen, must.Get(url.Parse(got.url(rpc.Peer{}))))
		if err != nil || proven != got || min(got.off, got.n, got.body, got.table) < 0 || got.off+got.n > maxPages*PageLen {
			t.Fatalf("%+v was accepted, and came back as %+v (%v)", got, proven, err)
		}
	})
}
