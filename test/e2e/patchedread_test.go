package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/bundleread/patchtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/api"
	"granary/internal/node"
	"granary/internal/rpc"
	"granary/test/cluster"
)

const baseName = "base.dat"

// stagedPatch is a file in a public repository, and its patch against a private one, not yet recorded.
type stagedPatch struct {
	*testing.T
	cluster *cluster.Cluster
	catalog *remote.Client
	tuned   *checkpoint.Checkpoint
	repo    string
	record  storage.RecordPack
}

func stagePatch(t *testing.T, c *cluster.Cluster, size int64) stagedPatch {
	secret, controls, err := node.Access{Key: filepath.Join(c.Dir, "cluster.key")}.Open()
	must(t, err)
	base := newCheckpoint(t, size, 1)
	p := stagedPatch{T: t, cluster: c, catalog: remote.New(rpc.NewClient(secret, "test"), controls), tuned: base.Next(checkpoint.Tuned)}
	p.repo = "admin/" + rand.Text()
	t.Cleanup(p.catalog.Close)
	must(t, p.catalog.Refresh(t.Context()))
	upload := func(name string, cp *checkpoint.Checkpoint, flag string) files.Located {
		dir := t.TempDir()
		must(t, cp.Write(dir, nil))
		client := c.Client(cluster.Current)
		if cp == base {
			must(t, os.Rename(filepath.Join(dir, cp.Files[0].Name), filepath.Join(dir, baseName)))
		} else { // If its sender could read the base, the hub would take the file for a fork of that, and patch it itself.
			must(t, errOf(client.Python("import huggingface_hub, sys; huggingface_hub.create_repo(sys.argv[1])", name)))
			client.Token = granary(t, c, "token", "create", "admin", "--scope", name)
		}
		must(t, errOf(client.HF("upload", name, dir, ".", flag)))
		repo, err := remote.Read(t.Context(), p.catalog, repos.GetRepo{Type: repos.Model, Name: name})
		must(t, err)
		sum, _ := api.ParseSHA256(cp.Files[0].SHA256())
		f, err := remote.Read(t.Context(), p.catalog, files.GetFile{Repo: repo.ID, SHA256: sum})
		must(t, err)
		return f
	}
	ofBase := upload(p.repo+"-base", base, "--private")
	p.record = patchtest.Stage(t.Context(), p.catalog, upload(p.repo, p.tuned, "--no-private"), ofBase)
	return p
}

func (p stagedPatch) swap() { patchtest.Record(p.Context(), p.catalog, p.record) }

// keepStaged keeps every bundle from being placed, and lets the leader write the notes of swaps.
func keepStaged(t *testing.T, c *cluster.Cluster) {
	takeBackup(t, c) // so that the leader knows the hosts' backups, none of which can need the plain bytes
	must(t, c.Partition(c.Names("stager"), c.Names("host"), false))
}

// swapAndFree returns once the staged copies of the plain bytes have gone.
func (p stagedPatch) swapAndFree() {
	p.swap()
	eventually(p.T, "the plain copies have gone", func() bool { return len(p.piecesOn("stager", p.record.Members[0].Replaces)) == 0 })
}

func (p stagedPatch) download(client *cluster.Client) error {
	dir := p.TempDir()
	if _, err := client.HF("download", p.repo, "--local-dir", dir); err != nil {
		return err
	}
	return p.tuned.Check(dir)
}

func (p stagedPatch) readRange(gateway string, from, n int64) {
	p.readRangeOf(gateway+"/"+p.repo+"/resolve/main/"+p.tuned.Files[0].Name, from, n)
}

func (p stagedPatch) readRangeOf(url string, from, n int64) {
	f := p.tuned.Files[0]
	req, _ := http.NewRequestWithContext(p.Context(), http.MethodGet, url, nil)
	req.Header = http.Header{"Authorization": {"Bearer " + p.cluster.Token}, "Range": {fmt.Sprintf("bytes=%d-%d", from, from+n-1)}}
	resp, err := http.DefaultClient.Do(req)
	must(p.T, err)
	defer resp.Body.Close()
	got, err := io.ReadAll(resp.Body)
	if want, _ := io.ReadAll(io.NewSectionReader(f, from, n)); err != nil || !bytes.Equal(got, want) {
		p.Errorf("%d bytes at %d are wrong: %s, %v", n, from, resp.Status, err)
	}
}

// cold returns how many bytes the hosts send, and the gateways rebuild, for reads that start with empty caches.
func (p stagedPatch) cold(read func()) (sent, rebuilt float64) {
	count := func() (float64, float64) {
		hosts, _, err := p.cluster.Stats()
		must(p.T, err)
		return float64(hosts.BytesOut), metric(p, p.cluster.Nodes("gateway"), "granary_patched_rebuilt_bytes_total")
	}
	must(p.T, p.cluster.Sim("drop-caches"))
	sentBefore, rebuiltBefore := count()
	read()
	sent, rebuilt = count()
	return sent - sentBefore, rebuilt - rebuiltBefore
}

func TestEveryRouteServesAPatchedFile(t *testing.T) {
	const size = 100 * mib
	c := start(t)
	p := stagePatch(t, c, size)
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Staged == 0 })
	p.swap()
	await(t, c, cluster.Drained)

	for name, read := range map[string]func(){
		"a crowd of stock clients": func() {
			var crowd sync.WaitGroup
			for i := range 4 {
				client := c.Client(cluster.Current)
				client.Endpoint = c.Gateways()[i%2]
				crowd.Go(func() {
					if err := p.download(client); err != nil {
						t.Error(err)
					}
				})
			}
			crowd.Wait()
		},
		"a pull": func() {
			r, err := newPuller(t, c, cluster.Current).try(p.repo)
			must(t, err)
			must(t, p.tuned.Check(r.Path))
		},
		"a plain download": func() { p.readRange(c.Gateways()[0], 0, p.tuned.Size()) },
		"warming":          func() { granary(t, c, "warm", p.repo) },
	} {
		// The hosts' bytes are only logged, since a loaded machine makes reads ask spare hosts.
		sent, rebuilt := p.cold(read)
		t.Logf("%s: the hosts sent %.3f of the size, and %.3f was rebuilt", name, sent/size, rebuilt/size)
		if rebuilt < 0.99*size || rebuilt > 1.3*size {
			t.Errorf("%s had %.2f of the size rebuilt", name, rebuilt/size)
		}
	}
	if _, rebuilt := p.cold(func() { p.readRange(c.Gateways()[0], 7*mib+1, 100) }); rebuilt > 2.5*mib {
		t.Errorf("a small read had %.0f bytes rebuilt", rebuilt)
	}

	// A new header makes the hub hash a file that consists of patched chunks.
	renamed := p.tuned.Numbered()
	push(t, c, p.repo, renamed)
	if metric(t, c.Nodes("stager"), "granary_patched_rebuilt_bytes_total") < size/2 {
		t.Error("the stagers did not hash the patched chunks")
	}
	p.tuned = renamed
	await(t, c, cluster.Drained)
	granary(t, c, "fsck", "--deep")

	for token, sees := range map[string]bool{c.Token: true, newTenant(t, c, "bob").Token: false} {
		out, err := c.GranaryAs(token, "inspect", p.repo, p.tuned.Files[0].Name, "--json")
		must(t, err)
		var f admin.File
		must(t, json.Unmarshal([]byte(out), &f))
		b := f.Bundles[len(f.Bundles)-1]
		if b.State != "placed" || (b.Patch != nil) != sees || strings.Contains(out, p.record.Members[0].Bases[0].Hash.String()) != sees {
			t.Errorf("a caller who may read the base (%v) is told %s", sees, out)
		}
	}

	must(t, c.Wipe(append(c.Names("host")[:20], c.Names("stager")[:2]...)...))
	_ = c.Sim("drop-caches") // the wiped nodes may not answer yet
	must(t, p.download(c.Client(cluster.Current)))
}

func TestAPatchedFileIsClonedAndDescribed(t *testing.T) {
	c := start(t)
	p := stagePatch(t, c, 12*mib)
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Staged == 0 })
	p.swap()
	await(t, c, cluster.Drained)
	f, g := p.tuned.Files[0], newGitUser(t, c.Token)

	for name, read := range map[string]func(){
		"a clone": func() {
			g.run(".", "clone", c.Endpoint+"/"+p.repo, "copy")
			must(t, p.tuned.Check(filepath.Join(g.home, "copy")))
		},
		"part of an LFS object": func() { p.readRangeOf(c.Endpoint+"/"+p.repo+".git/info/lfs/objects/"+f.SHA256(), 3*mib+1, 2*mib) },
	} {
		if _, rebuilt := p.cold(read); rebuilt == 0 {
			t.Errorf("%s was not served from the patch", name)
		}
	}

	// The file has 13 MB, and its patch less than 1 MB.
	inspect, page := []string{"inspect", p.repo, f.Name}, "/"+p.repo+"/blob/main/"+f.Name
	await(t, c, func(cluster.Status) bool { return !strings.Contains(granary(t, c, "space"), "still being counted") })
	for text, want := range map[string]string{
		granary(t, c, inspect...):     `13 MB, stored as a \d+ kB patch .*\n  pack .*\n(  base .*\n)+\nA patch is kept in a pack`,
		granary(t, c, "space"):        `13 MB +\d+ kB\n(?s:.*)the base of a patch`,
		granary(t, c, "status"):       `13 MB of weights are stored as \d+ kB of patches`,
		pageText(t, c, c.Token, page): `differences from another version, in \d\.\d% of their size`,
	} {
		if !regexp.MustCompile(want).MatchString(text) {
			t.Errorf("%#q does not match:\n%s", want, text)
		}
	}
	bob := newTenant(t, c, "bob").Token
	told, err := c.GranaryAs(bob, inspect...)
	must(t, err)
	for _, text := range []string{told, pageText(t, c, bob, page)} {
		if !strings.Contains(text, f.SHA256()) || strings.Contains(text, "patch") {
			t.Errorf("somebody who may not read the base is told:\n%s", text)
		}
	}
}

// The plain generation is only staged, so it goes just after the swap. By then the client has its URLs, and the gateway its start.
func TestAStockDownloadSurvivesASwap(t *testing.T) {
	c := start(t)
	keepStaged(t, c)
	for _, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
		p := stagePatch(t, c, 20*mib)
		swap := sync.OnceFunc(func() {
			must(t, c.Sim("drop-caches"))
			p.readRange(c.Gateways()[0], 0, mib)
			p.swapAndFree()
		})
		client := newPuller(t, c, version).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			if strings.Contains(r.URL.Path, "/xet/data/") {
				swap()
			}
			hub.ServeHTTP(w, r)
		})
		before := metric(t, c.Nodes("gateway"), "granary_patched_rebuilt_bytes_total")
		must(t, p.download(client.Client))
		if metric(t, c.Nodes("gateway"), "granary_patched_rebuilt_bytes_total") == before {
			t.Errorf("client %s was not served from the patch", version)
		}
	}
}

func TestADeepCheckFindsAPatchThatGivesWrongBytes(t *testing.T) {
	c := start(t)
	p := stagePatch(t, c, 4*mib)
	p.record.Members[0].Place.First++
	p.swap()
	await(t, c, cluster.Drained)
	out, err := c.Granary("fsck", "--deep", "--json")
	var report leaderapi.FsckReport
	if json.Unmarshal([]byte(out), &report) != nil || report.Lost != 1 || report.Problems[0].Repo != p.repo {
		t.Errorf("fsck says %s (%v)", out, err)
	}
}
