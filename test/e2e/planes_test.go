package e2e

import (
	"net/http"
	"strings"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

func TestFloatsWithNoBaseAreSentStoredAndPulledAsBytePlanes(t *testing.T) {
	c := start(t, "--gateway-memory=4GiB")
	p, weights := newPusher(t, c), newMaster(1, 5)
	files := weights.saved(t, 2)
	most := files.size() * 69 / 100
	pullCold := func(from puller, most int64) { from.pull(files, most, repo, "--no-peers", "--local-dir", t.TempDir()) }
	coded := func() int64 { return int64(metric(t, c.Nodes("gateway"), "granary_gateway_coded_bytes_total")) }

	p.push(most, repo, files.inFolder(t))
	if stored := await(t, c, cluster.Drained).UniqueBytes; stored > most {
		t.Errorf("%d bytes are stored as %d", files.size(), stored)
	}
	must(t, c.Sim("drop-caches"))
	pullCold(puller(p), most)
	if coded() != 0 {
		t.Errorf("the gateways coded %d bytes that the trainer had", coded())
	}
	for _, version := range []string{"0.36", "current"} {
		pusher(newPuller(t, c, version)).serves(repo, files)
	}
	// Release 7 does not say that it reads planes.
	older := puller(p).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		r.URL.RawQuery = strings.ReplaceAll(r.URL.RawQuery, hubapi.PlanesParameter+"=true", "")
		hub.ServeHTTP(w, r)
	})
	if got := older.pull(files, anyAmount, repo, "--no-peers", "--local-dir", t.TempDir()).Bytes.Hub; got < files.size() {
		t.Errorf("a client that cannot read planes was sent only %d bytes", got)
	}

	files = weights.tuned(2).saved(t, 2)
	p.push(files.size()/3, repo, files.inFolder(t))
	for range 3 {
		pullCold(puller(p), most)
	}
	if n := coded(); n < files.size()/2 || n > files.size()*101/100 {
		t.Errorf("three pulls of a patched version of %d bytes had %d coded", files.size(), n)
	}
}

func TestWrongBytePlanesAreRefused(t *testing.T) {
	p := newPusher(t, start(t))
	must(t, p.hub(repo).CreateRepo(t.Context(), true))
	upload, err := p.hub(repo).BeginUpload(t.Context(), "main")
	must(t, err)
	chunk := newMaster(1, 1).saved(t, 1)[onlyShard][1000:60_000]
	send := func(change func(frame []byte)) error {
		frame := new(xet.Encoder).Append(nil, chunk, xet.BytePlanes)
		change(frame)
		return upload.SendBundle(t.Context(), xet.ChunkHash(chunk), [][]byte{frame})
	}
	refused(t, send(func(frame []byte) { frame[xet.FrameHeaderLen+1] = 200 }), "not four byte planes")
	refused(t, send(func(frame []byte) { frame[7] = 0xff }), "must hold 1 to")
	refused(t, send(func(frame []byte) { frame[len(frame)/2] ^= 1 }), "malformed")
	must(t, send(func([]byte) {}))
}
