package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/format/patch"
	"granary/test/cluster"
)

// caughtUp returns the share of the files for which stagers have taken the patch from each source.
func caughtUp(t *testing.T, c *cluster.Cluster, files contents) (coded, stored, feed float64) {
	of := func(source string) float64 {
		return metric(t, c.Nodes("stager"), `granary_catch_up_bytes_total{source="`+source+`"}`) / float64(files.size())
	}
	return of("coded"), of("stored"), of("feed")
}

func TestAStagerCodesAStockUploadsPatchOnceAndUsesTheStoredOne(t *testing.T) {
	c := start(t)
	w := newMaster(1, 16)
	files := w.saved(t, 1)
	files.publish(t, c, repo)
	var servers []puller
	for i := range 4 {
		servers = append(servers, newPuller(t, c, cluster.Current))
		servers[i].Endpoint = c.Gateways()[i%2]
		servers[i].pull(files, anyAmount, repo, "--no-peers")
	}
	step := func(seed uint64) {
		w = w.moved(seed, smallStep)
		files = w.saved(t, 1)
		storing{c, t}.sendsAtMost(0.1, files.size(), "a step", func() { files.publish(t, c, repo) })
	}
	await(t, c, cluster.Drained)
	step(2)
	const loaded = `granary_cache_loaded_bytes_total`
	before := metric(t, c.Nodes("gateway"), loaded)
	for _, p := range servers[:2] {
		p.pull(files, files.size()/10, repo, "--no-peers")
	}
	coded, stored, feed := caughtUp(t, c, files)
	if coded > 0.25 || stored < 0.75 || coded+stored > 1.01 || feed < 0.99 {
		t.Errorf("for two gateways, stagers coded %.2f of the file, and took %.2f from packs and %.2f from the feed", coded, stored, feed)
	}

	step(3)
	step(4)
	servers[2].pull(files, files.size()/10, repo, "--no-peers")
	if n := metric(t, c.Nodes("gateway"), loaded) - before; n > float64(files.size())/10 {
		t.Errorf("gateways read %.0f bytes of the versions", n)
	}
	keeper := c.Nodes("stager")[0]
	for _, n := range c.Nodes("stager") {
		if metric(t, []cluster.Node{n}, "granary_catch_up_bytes_total") > 0 {
			keeper = n
		}
	}
	must(t, c.Pause(keeper.Name))
	servers[3].pull(files, files.size()/10, repo, "--no-peers")
}

func TestTheFeedGivesNoPatchAgainstAFileThatItsReaderMayNotRead(t *testing.T) {
	c := start(t)
	alice, bob := newTenant(t, c, "alice"), newTenant(t, c, "bob")
	must(t, alice.CreateRepo(t.Context(), "alice/public", false))
	w, trainer := newMaster(1, 3), newPusher(t, c)
	trainer.Token = alice.Token
	base, tuned := w.saved(t, 1), w.moved(2, smallStep).saved(t, 1)
	dir := base.inFolder(t)
	trainer.push(anyAmount, alice.repo, dir)
	trainer.push(tuned.size()/10, "alice/public", tuned.inFolder(t), "--base", dir)
	holder := func(u tenant) puller { // that has the base, however it came by it
		p := newPuller(t, c, cluster.Current)
		p.Token = alice.Token
		p.pull(base, anyAmount, alice.repo, "--no-peers")
		p.Token = u.Token
		return p
	}
	holder(alice).pull(tuned, tuned.size()/10, "alice/public", "--no-peers")
	if patchesCoded(t, c) != 0 {
		t.Error("the owner's patch did not come from the feed")
	}
	if r := holder(bob).pull(tuned, anyAmount, "alice/public", "--no-peers"); r.Bytes.Hub < tuned.size()/2 {
		t.Errorf("only %d bytes were received", r.Bytes.Hub)
	}

	ask := func(base string) ([]byte, error) {
		req := patch.Request{{Len: len(tuned[onlyShard]), Kind: patch.BFloat16, Base: base}}
		return bob.send(bob.API("", http.MethodGet, fmt.Sprintf("/api/pull/model/alice/public/patch/1/%x?%s", sha256.Sum256(tuned[onlyShard]), req.Query()), nil))
	}
	if _, err := ask(fmt.Sprintf("%x", sha256.Sum256(base[onlyShard]))); hubapi.Status(err) != http.StatusGone {
		t.Errorf("a piece against the private base gives %v", err)
	}
	if wire, err := ask(""); err != nil || int64(len(wire)) < tuned.size()/2 {
		t.Errorf("a piece against nothing has %d bytes (%v)", len(wire), err)
	}
}
