package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/internal/catalog/repos/trash"
	"granary/test/cluster"
)

// pushModel gives the upstream's acme/model new weights.
func (m *mirroring) pushModel() *checkpoint.Checkpoint {
	cp := newCheckpoint(m.t, 4*mib, 1)
	push(m.t, m.upstream, "acme/model", cp)
	return cp
}

func TestAMirrorOutlastsAnUndoAndItsDeletion(t *testing.T) {
	m := newMirroring(t, "--hosts=30")
	first, outsider := m.pushModel(), granary(t, m.hub, "token", "create", "admin", "--scope", "admin")
	refusals := func() (told string) {
		for _, token := range []string{"", outsider} {
			resp, body := m.request(token, "GET", "/api/models/acme/model")
			told += fmt.Sprintln(resp.Status, resp.Header.Get("X-Granary-Mirror-Checked"), body)
		}
		return told
	}
	before := refusals()
	m.pull("acme/model", first)
	if after := refusals(); after != before {
		t.Errorf("those who may read no mirror can tell which there are:\n%s\n%s", before, after)
	}

	// Undoing the import's move of main would leave that branch with no weights.
	if offered := listAs[trash.Undoable](t, m.hub, m.hub.Token, "undo", "list"); len(offered) != 0 {
		t.Errorf("an import's changes are offered for an undo: %v", offered)
	}
	stored := regexp.MustCompile(`mirror/acme_model_\w+`).FindString(granary(t, m.hub, "audit", "--user=mirror"))

	// The mirror has no record of this move, nor of one by an import that died.
	owner := m.hub.Client(cluster.Current)
	owner.Token = granary(t, m.hub, "token", "create", "mirror")
	runHF(t, owner, "repos", "delete-files", stored, first.Files[0].Name)
	m.meddle.Store(new(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	}))
	m.expect(m.hub.Token, "GET", "/api/models/acme/model", 200, m.head("acme/model"))
	m.meddle.Store(nil)
	server, served := m.hub.Client(cluster.Current), t.TempDir()
	eventually(t, "the branch is back at its copy", func() bool {
		_, err := server.Pull("acme/model", "--local-dir", served)
		return cmp.Or(err, first.Check(served)) == nil
	})

	second := m.pushModel()
	awaitFetch, release := m.holdWeights()
	var reader errgroup.Group
	commit := m.head("acme/model")
	reader.Go(func() error {
		return download(m.hub.Client(cluster.Current), "acme/model", second, "--revision", commit)
	})
	awaitFetch()
	runHF(t, owner, "repos", "delete", stored, "--yes")
	release()
	must(t, reader.Wait())
}

func TestAGatewayThatFreezesDuringAnImportStillServesItsReaders(t *testing.T) {
	m := newMirroring(t, "--hosts=30")
	cp := m.pushModel()
	awaitFetch, release := m.holdWeights()
	var reader errgroup.Group
	served := t.TempDir()
	reader.Go(func() error { return errOf(m.hub.Client(cluster.Current).Pull("acme/model", "--local-dir", served)) })
	awaitFetch()
	must(t, m.hub.Pause("gateway-0"))
	release()
	m.pull("acme/model", cp)
	must(t, m.hub.Resume("gateway-0"))
	must(t, cmp.Or(reader.Wait(), cp.Check(served)))
}

func TestARestoreKeepsBucketsWebhooksAndMirrors(t *testing.T) {
	hook := newReceiver(t, "one")
	m := newMirroring(t, "--mirror-refresh=1s")
	c, file := m.hub, "/resolve/main/weights.bin"
	granary(t, c, "user", "add", "bob")
	bob, client := granary(t, c, "token", "create", "bob"), c.Client(cluster.Current)
	m.publish("acme/old", "first")
	m.publish("acme/new", "other")
	m.comesTo(bob, "/acme/old"+file, 200, "first")

	runHF(t, client, "repos", "create", repo)
	granary(t, c, "webhook", "add", repo, hook.URL, "--secret=one")
	head, err := goClient(c).Revision(t.Context(), repo, "main")
	must(t, err)
	var events []string
	tag := func(name string) {
		runHF(t, client, "repos", "tag", "create", repo, name)
		events = append(events, fmt.Sprintf("[{refs/tags/%s  %s}]", name, head))
		hook.await(t, events...)
	}

	held, saved, lost := newCheckpoint(t, 4*mib, 1), newCheckpoint(t, 4*mib, 1), newCheckpoint(t, 4*mib, 1)
	runHF(t, client, "buckets", "create", "runs")
	runHF(t, client, "buckets", "settings", "admin/runs", "--public")
	syncUp(t, c, held, 0, bucketURL)
	syncUp(t, c, saved, 1, bucketURL)
	await(t, c, cluster.Whole)
	takeBackup(t, c)

	tag("lost")
	syncUp(t, c, lost, 2, bucketURL)
	m.publish("acme/old", "second")
	restoreCatalog(t, c, c.Nodes("host")[0])
	restartStagersAndGateways(t, c)
	await(t, c, cluster.Whole)

	tag("later")
	granary(t, c, "gc")
	granary(t, c, "fsck", "--deep")
	syncDown(t, c, bucketURL, saved)
	m.expect(bob, "GET", "/api/"+bucket, 404, "")

	// The restore may have lost an owner named acme.
	m.expect(bob, "GET", "/acme/new"+file, 403, "republish --upstream")
	if m.wasAskedAbout("acme/new") {
		t.Fatal("the upstream was asked for a name that may be this hub's")
	}
	granary(t, c, "republish", "--upstream")

	// A read must not import into a private copy, or it would stay private.
	m.expect(c.Token, "GET", "/acme/old"+file, 403, "public again")
	m.comesTo(bob, "/acme/new"+file, 200, "other")
	granary(t, c, "republish", "--all")
	m.comesTo(bob, "/acme/old"+file, 200, "second")
	m.expect(bob, "GET", "/api/"+bucket, 200, "")
	syncUp(t, c, lost, 2, bucketURL)
	syncDown(t, c, bucketURL, lost)
}

func TestHAProxyKeepsTheFirstReadersOfAMirrorWaiting(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	m, flags := newUpstream(t)
	cp := m.pushModel()
	s.run("user", "add", "--service", "mirror")
	s.run("quota", "mirror", "1GB")
	token := regexp.MustCompile(`hf_\w+`).FindString(s.run("token", "create", "mirror"))
	must(t, os.WriteFile(s.path("mirror.token"), []byte(token), 0o600))
	gateways := []string{"gateway-2", "gateway-3"}
	for _, name := range gateways {
		s.start(name, append(flags, "--mirror-token-file=mirror.token")...)
	}
	proxy := s.startHAProxy(binary, "proxy", "/hub", gateways...)

	awaitFetch, release := m.holdWeights()
	var crowd errgroup.Group
	for _, version := range stockVersions {
		snapshot, single := proxy.stockClient(version), proxy.stockClient(version)
		crowd.Go(func() error { return download(snapshot, "gpt2", cp) })
		crowd.Go(func() error { return errOf(single.HF("download", "gpt2", cp.Files[0].Name)) })
	}
	server := proxy.stockClient(cluster.Current)
	crowd.Go(func() error { return errOf(server.Pull("acme/model")) })
	ownerless, served := proxy.stockClient(cluster.Current), t.TempDir()
	crowd.Go(func() error { return cmp.Or(errOf(ownerless.Pull("gpt2", "--local-dir", served)), cp.Check(served)) })
	awaitFetch()
	time.Sleep(12 * time.Second) // longer than the proxy and the client give a HEAD
	release()
	must(t, crowd.Wait())

	// After an error status the client would use whatever old copy it has.
	for _, name := range gateways {
		s.crash(name)
	}
	for _, path := range []string{"/gpt2/resolve/main/config.json", "/api/models/gpt2/revision/main"} {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodHead, proxy.hub.Endpoint+path, nil)
		must(t, err)
		req.Header.Set("User-Agent", "unknown/None; hf_hub/1.0.0")
		resp, err := proxy.hub.Transport.RoundTrip(req)
		must(t, err)
		resp.Body.Close()
		if resp.StatusCode != http.StatusTemporaryRedirect {
			t.Errorf("with no gateway, %s gives %s", path, resp.Status)
		}
	}
}

func TestImportsAndMirrorsHealTheirLostFiles(t *testing.T) {
	m := newMirroring(t, "--hosts=30", "--mirror-refresh=1s")
	c, names := m.hub, []string{"acme/imported", "acme/named", "acme/pinned"}
	files := map[string]contents{}
	for i, name := range names {
		files[name] = contents{"weights.bin": noise(byte(i), 100_000), "vocab.txt": bytes.Repeat([]byte(name+"\n"), 2000)}
		files[name].publish(t, m.upstream, name)
	}
	revisions := map[string]string{"acme/named": "main", "acme/pinned": m.head("acme/pinned")}
	use := func() {
		granary(t, c, "import", "acme/imported", "--from", m.upstream.Endpoint, "--to", "admin/imported")
		for name, revision := range revisions {
			m.comesTo(c.Token, "/api/models/"+name+"/revision/"+revision, 200, `"sha"`)
		}
	}
	use()
	await(t, c, cluster.Whole)
	must(t, c.Sim("drop-caches"))
	must(t, c.Wipe(c.Names("host")...))
	must(t, c.Revive("host"))
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost == s.Bundles.Placed })

	eventually(t, "no file is lost", func() bool {
		use()
		return errOf(c.Granary("fsck")) == nil
	})
	for path, want := range files["acme/pinned"] {
		m.expect(c.Token, "GET", "/acme/pinned/resolve/"+revisions["acme/pinned"]+"/"+path, 200, string(want))
	}
}
