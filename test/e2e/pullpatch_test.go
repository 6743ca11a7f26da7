package e2e

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/stockmimic"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/recipe"
	"granary/test/cluster"
)

// master is a model's tensors in full precision.
type master [][]float32

func newMaster(seed uint64, tensors int) master {
	w := make(master, tensors)
	for i := range w {
		w[i] = make([]float32, mib+i) // about 2 MiB as bf16
	}
	return w.moved(seed, 0.02)
}

// moved returns the weights with noise added to each.
func (w master) moved(seed uint64, deviation float64) (next master) {
	rng := rand.New(rand.NewPCG(seed, 0))
	for _, tensor := range w {
		tensor = slices.Clone(tensor)
		for i := range tensor {
			tensor[i] += float32(rng.NormFloat64() * deviation)
		}
		next = append(next, tensor)
	}
	return next
}

func (w master) tuned(seed uint64) master { return w.moved(seed, 5e-5) }

// saved deals the tensors into bf16 safetensors files in turn.
func (w master) saved(t *testing.T, shards int) contents {
	files := contents{}
	for shard := range shards {
		entries, data := map[string]any{}, []byte{}
		for i := shard; i < len(w); i += shards {
			entries[fmt.Sprint("layer", i)] = map[string]any{"dtype": "BF16", "shape": []int{len(w[i])}, "data_offsets": []int{len(data), len(data) + 2*len(w[i])}}
			for _, x := range w[i] {
				data = binary.LittleEndian.AppendUint16(data, uint16(math.Float32bits(x)>>16))
			}
		}
		header, err := json.Marshal(entries)
		must(t, err)
		files[fmt.Sprintf("%d-of-%d.safetensors", shard, shards)] = slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header, data)
	}
	return files
}

const onlyShard = "0-of-1.safetensors"

func isPatch(r *http.Request) bool { return strings.Contains(r.URL.Path, "/patch/") }

// isLargePatch leaves out the short piece at a file's end.
func isLargePatch(r *http.Request) bool {
	req, _ := patch.ParseRequest(r.URL.Query())
	return isPatch(r) && req.Len() > mib/4
}

// counting returns a puller that counts the requests that match.
func (p puller) counting(match func(*http.Request) bool) (puller, *atomic.Int64) {
	var n atomic.Int64
	return p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if match(r) {
			n.Add(1)
		}
		hub.ServeHTTP(w, r)
	}), &n
}

func TestAFineTuneArrivesAsPatches(t *testing.T) {
	c := start(t)
	w := newMaster(1, 12)
	old, files := w.saved(t, 2), w.tuned(2).saved(t, 3)
	old.publish(t, c, repo)
	cached, downloaded, dir := newPuller(t, c, cluster.Current), newPuller(t, c, cluster.Current), t.TempDir()
	cached.pull(old, anyAmount, repo)
	_, err := downloaded.HF("download", repo, "--local-dir", dir)
	must(t, err)
	other := newPuller(t, c, cluster.Current)
	other.pull(old, anyAmount, repo)

	files.publish(t, c, repo)
	cached.pull(files, files.size()/5, repo)
	made := metric(t, c.Nodes("gateway"), "granary_gateway_patches_made_total")
	downloaded.pull(files, files.size()/5, repo, "--local-dir", dir)
	if now := metric(t, c.Nodes("gateway"), "granary_gateway_patches_made_total"); now != made || made == 0 {
		t.Errorf("%v patches were made for one server, and %v for two", made, now)
	}
	files.publish(t, c, "admin/tuned")
	other.pull(files, files.size()/5, "admin/tuned")

	unrelated := newMaster(3, 12).saved(t, 3)
	unrelated.publish(t, c, repo)
	var asked atomic.Int64
	cached.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if isPatch(r) {
			req, _ := patch.ParseRequest(r.URL.Query())
			asked.Add(int64(req.Len()))
		}
		hub.ServeHTTP(w, r)
	}).pull(unrelated, unrelated.size(), repo)
	if asked.Load() > 0 {
		t.Errorf("%d bytes were fetched as patches that could not pay", asked.Load())
	}
}

func TestAPullFallsBackFromPatches(t *testing.T) {
	c := start(t)
	w := newMaster(1, 12)
	old, files := w.saved(t, 1), w.tuned(2).saved(t, 1)
	old.publish(t, c, repo)
	holder := func() (puller, string) {
		p := newPuller(t, c, cluster.Current)
		return p, filepath.Join(p.pull(old, anyAmount, repo).Path, onlyShard)
	}
	flipped, flippedBase := holder()
	overwritten, overwrittenBase := holder()
	refused, _ := holder()
	garbled, _ := holder()
	files.publish(t, c, repo)
	oneCopy := files.size() + onlyLists // A version that is stored as patches is served uncompressed.

	flipByte(t, flippedBase, 9*mib)
	flipped.pull(files, files.size()/5+recipe.MaxPartLen, repo)

	must(t, os.Chmod(overwrittenBase, 0o644))
	must(t, os.WriteFile(overwrittenBase, w.tuned(3).saved(t, 1)[onlyShard], 0))
	p, patches := overwritten.counting(isLargePatch)
	p.pull(files, oneCopy, repo)
	if patches.Load() != 0 {
		t.Errorf("%d patches were fetched for a base that is not there", patches.Load())
	}

	for status, p := range map[int]puller{http.StatusGone: refused, http.StatusOK: garbled} {
		var spoiled atomic.Int64
		p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			if !isLargePatch(r) {
				hub.ServeHTTP(w, r)
				return
			}
			spoiled.Add(1)
			w.WriteHeader(status)
			w.Write(noise(1, 1000))
		}).pull(files, oneCopy, repo)
		if spoiled.Load() == 0 {
			t.Error("no patch was asked for")
		}
	}
}

func TestAPatchNeedsBothFiles(t *testing.T) {
	c := start(t)
	alice, bob := newTenant(t, c, "alice"), newTenant(t, c, "bob")
	must(t, alice.CreateRepo(t.Context(), "alice/public", false))
	w := newMaster(1, 3)
	base, tuned := w.saved(t, 1), w.tuned(2).saved(t, 1)
	alice.push(alice.repo, stockmimic.Bytes(onlyShard, base[onlyShard]))
	alice.push("alice/public", stockmimic.Bytes(onlyShard, tuned[onlyShard]))
	sumOf := func(files contents) string { return fmt.Sprintf("%x", sha256.Sum256(files[onlyShard])) }
	expect := func(status int, u tenant, repo string, file, base contents, offset int64) {
		t.Helper()
		req := patch.Request{{Len: mib, Kind: patch.BFloat16, Base: sumOf(base), BaseOffset: offset}}
		_, err := u.send(u.API("", http.MethodGet, "/api/pull/model/"+repo+"/patch/1/"+sumOf(file)+"?"+req.Query(), nil))
		if hubapi.Status(err) != status || status == 0 && err != nil {
			t.Errorf("got %v, want status %d", err, status)
		}
	}
	holder := func(u tenant) puller { // that has the base, however it came by it
		p := newPuller(t, c, cluster.Current)
		p.Token = alice.Token
		p.pull(base, anyAmount, alice.repo)
		p.Token = u.Token
		return p
	}
	plainly := func(p puller) {
		t.Helper()
		if r := p.pull(tuned, tuned.size()+onlyLists, "alice/public"); r.Bytes.Hub < tuned.size()/2 {
			t.Errorf("only %d bytes were received", r.Bytes.Hub)
		}
	}
	purge := func(repo string) {
		p := c.Client(cluster.Current)
		p.Token = alice.Token
		_, err := p.Python(`import sys, huggingface_hub as h
api, repo = h.HfApi(), sys.argv[1]
api.permanently_delete_lfs_files(repo, list(api.list_lfs_files(repo)), rewrite_history=False)`, repo)
		must(t, err)
	}

	// Each refusal follows a request that has left the patch in the gateway's cache.
	holder(alice).pull(tuned, tuned.size()/5, "alice/public")
	plainly(holder(bob))
	expect(0, alice, "alice/public", tuned, base, 0)
	expect(http.StatusGone, bob, "alice/public", tuned, base, 0)
	expect(0, alice, alice.repo, base, tuned, 0)
	expect(http.StatusNotFound, bob, alice.repo, base, tuned, 0)
	expect(http.StatusGone, bob, "alice/public", base, tuned, 0)
	expect(http.StatusBadRequest, alice, "alice/public", tuned, base, base.size()-1)

	for u, planned := range map[tenant]bool{alice: true, bob: false} {
		hub := &hubcall.Client{Endpoint: c.Endpoint, Token: func() string { return u.Token }, Type: "model", Repo: "alice/public", HTTP: &http.Client{}}
		answer, err := hub.Plans(t.Context(), pullpatch.Ask{Wanted: []pullpatch.File{{SHA256: sumOf(tuned)}},
			Held: []pullpatch.File{{SHA256: sumOf(base)}}}, []int64{tuned.size()}, pullpatch.MostSteps)
		must(t, err)
		if got := answer.Plans[0]; reflect.DeepEqual(got, pullpatch.Plan{}) == planned {
			t.Errorf("the owner of %s got the plan %v", u.repo, got)
		}
	}

	late := holder(alice)
	purge(alice.repo)
	expect(http.StatusGone, alice, "alice/public", tuned, base, 0)
	expect(http.StatusGone, alice, alice.repo, base, tuned, 0)
	plainly(late)
}

func TestAKilledPullKeepsWhatItHadPatched(t *testing.T) {
	c := start(t)
	w := newMaster(1, 20)
	old, files := w.saved(t, 1), w.tuned(2).saved(t, 1)
	old.publish(t, c, repo)
	p := newPuller(t, c, cluster.Current)
	first := p.pull(old, anyAmount, repo)
	files.publish(t, c, repo)

	var asked atomic.Int64
	cmd := p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if isLargePatch(r) && asked.Add(1) > 8 { // at least seven of them are full
			<-r.Context().Done()
			return
		}
		hub.ServeHTTP(w, r)
	}).command(repo)
	must(t, cmd.Start())
	eventually(t, "seven parts are written", func() bool { return stagedBytes(p.Home) >= 28*mib })
	must(t, cmd.Process.Kill())
	cmd.Wait()
	old.areIn(t, first.Path)
	p.pull(files, (files.size()-24*mib)/5, repo)
}

func TestAServerThatMissedStepsOrWentBackGetsAPatch(t *testing.T) {
	c := start(t)
	w := newMaster(1, 4)
	first := w.saved(t, 1)
	first.publish(t, c, repo)
	p, dir := newPuller(t, c, cluster.Current), "--local-dir="+t.TempDir()
	commit := p.pull(first, anyAmount, repo, dir, "--no-peers").Commit
	for step := range uint64(2) {
		w = append(w[:1:1], w[1:].tuned(2+step)...) // One tensor stays, so every version uses the first one's bundle.
		w.saved(t, 1).publish(t, c, repo)
	}
	p.pull(w.saved(t, 1), first.size()/5, repo, dir, "--no-peers")
	p.pull(first, first.size()/5, repo, dir, "--no-peers", "--revision", commit)
}

func TestSmallWeightFilesArriveAsPatches(t *testing.T) {
	c := start(t)
	w := master(slices.Collect(slices.Chunk(newMaster(1, 1)[0], mib/4)))
	old, files := w.saved(t, len(w)), w.tuned(2).saved(t, len(w))
	old.publish(t, c, repo)
	p := newPuller(t, c, cluster.Current)
	p.pull(old, anyAmount, repo, "--no-peers")
	files.publish(t, c, repo)
	p.pull(files, files.size()/4, repo, "--no-peers")
}

func TestServersGetTheTrainersOwnPatchFromAnyGateway(t *testing.T) {
	c := start(t)
	w, trainer := newMaster(1, 6), newPusher(t, c)
	push := func(step uint64) contents {
		w = w.moved(step, 5e-6)
		files := w.saved(t, 2)
		trainer.push(anyAmount, repo, files.inFolder(t))
		return files
	}
	files := push(2)
	var servers []puller
	for i := range 3 {
		p := newPuller(t, c, cluster.Current)
		p.Endpoint = c.Gateways()[i%2]
		p.pull(files, anyAmount, repo, "--no-peers")
		servers = append(servers, p)
	}
	for step := range uint64(2) {
		files = push(3 + step)
		for _, p := range servers[:2] {
			p.pull(files, files.size()/10, repo, "--no-peers")
		}
	}
	if made := metric(t, c.Nodes("gateway"), "granary_gateway_patches_made_total"); made != 0 {
		t.Errorf("the gateways coded %v patches that the trainer had sent", made)
	}
	servers[2].pull(files, files.size()/5, repo, "--no-peers") // It lacks the trainer's base.
}
