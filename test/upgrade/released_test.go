// Package upgrade checks that this release opens, and takes over from, the released ones.
package upgrade

import (
	_ "embed"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"granary/test/cluster"
)

//go:embed testdata/tour.py
var tour string

var must = cluster.Must

// installation is a cluster whose nodes start from one path, at which the test installs any release.
type installation struct {
	*cluster.Cluster
	t    *testing.T
	path string
	from release
}

// startReleased starts a cluster of the first release.
func startReleased(t *testing.T, args ...string) installation { return start(t, firstRelease, args...) }

func start(t *testing.T, from release, args ...string) installation {
	t.Parallel()
	in := installation{t: t, path: filepath.Join(t.TempDir(), "granary"), from: from}
	in.install(from.binary)
	in.Cluster = cluster.New(t, cluster.Options{Binary: in.path, Args: args})
	return in
}

// install replaces the file as a package manager does. Running nodes keep their release.
func (in installation) install(binary func() (string, error)) {
	source, err := binary()
	must(in.t, err)
	out, err := exec.Command("install", source, in.path+".new").CombinedOutput()
	if err != nil {
		in.t.Fatalf("%v: %s", err, out)
	}
	must(in.t, os.Rename(in.path+".new", in.path))
}

// stopAndReplace kills every node at once, and starts them all on this release.
func (in installation) stopAndReplace() {
	in.t.Helper()
	in.Crash()
	in.install(cluster.Binary)
	must(in.t, in.Restart())
	in.awaitVersion(latest)
}

func (in installation) granary(args ...string) string {
	in.t.Helper()
	out, err := in.Granary(args...)
	must(in.t, err)
	return out
}

func (in installation) key() string { return "--key=" + filepath.Join(in.Dir, "cluster.key") }

func (in installation) await(ok func(cluster.Status) bool) {
	in.t.Helper()
	_, err := in.Await(ok)
	must(in.t, err)
}

// tour runs testdata/tour.py as the holder of a token, with empty caches. It makes one round at most.
func (in installation) tour(token, verb, record string) {
	in.t.Helper()
	client := in.Client(cluster.Current)
	client.Token = token
	_, err := client.Python(tour, verb, record)
	must(in.t, err)
}

// expectSound checks what must hold once every node is upgraded.
func (in installation) expectSound() {
	in.t.Helper()
	in.await(cluster.Whole)
	in.granary("gc")
	in.granary("fsck", "--deep")
	in.granary("control", "compare", in.key())
	for _, name := range in.Names("control") {
		log, err := os.ReadFile(in.Log(name))
		must(in.t, err)
		if strings.Contains(string(log), "a command failed") {
			in.t.Errorf("the log of %s says that a command failed", name)
		}
	}
	must(in.t, in.Sim("drop-caches"))
}

// leaveData fills a released cluster: placed and staged bundles, users, tokens and a backup of it all.
func leaveData(t *testing.T, from release) (in installation, record, reader, revoked string) {
	in, record = start(t, from), filepath.Join(t.TempDir(), "record")
	in.granary("user", "add", "ada")
	writer := in.granary("token", "create", "ada")
	reader = in.granary("token", "create", "ada", "--read-only")
	revoked = in.granary("token", "create", "ada")
	in.revoke(revoked)
	in.tour(writer, "make", record)
	in.await(cluster.Drained)
	must(t, in.Partition(in.Names("stager"), in.Names("host"), false))
	in.tour(writer, "make", record)
	in.await(func(s cluster.Status) bool { return s.Bundles.Staged > 0 && s.Bundles.Placed > 0 })
	in.granary("control", "backup", in.key())
	return in, record, reader, revoked
}

func (in installation) revoke(token string) {
	client := in.Client(cluster.Current)
	_, err := client.Python(`
import sys
from huggingface_hub import constants, get_session
get_session().post(constants.ENDPOINT + "/api/credentials/revoke", json={"credentials": sys.argv[1:]}).raise_for_status()`, token)
	must(in.t, err)
}

func (in installation) expectTokens(reader, revoked string) {
	client := in.Client(cluster.Current)
	for token, args := range map[string][]string{reader: {"repos", "create", "ada/more"}, revoked: {"auth", "whoami"}} {
		client.Token = token
		if _, err := client.HF(args...); err == nil {
			in.t.Errorf("hf %v was allowed", args)
		}
	}
}

func TestOpensAReleasedCluster(t *testing.T) {
	forEach(t, openCluster, firstRelease, secondRelease, thirdRelease, fourthRelease, fifthRelease, sixthRelease, seventhRelease)
}

func openCluster(t *testing.T, from release) {
	in, record, reader, revoked := leaveData(t, from)
	in.stopAndReplace()
	in.expectSound()
	in.tour(reader, "check", record)
	in.expectTokens(reader, revoked)
	in.tour(in.Token, "make", filepath.Join(t.TempDir(), "more"))
}

func TestRestoresAReleasedBackup(t *testing.T) {
	forEach(t, restoreBackup, firstRelease, secondRelease, thirdRelease, fourthRelease, fifthRelease, sixthRelease, seventhRelease)
}

func restoreBackup(t *testing.T, from release) {
	in, record, reader, revoked := leaveData(t, from)
	must(t, in.Wipe(in.Names("control")...))
	must(t, in.Kill(in.Names("")...))
	must(t, in.Heal())
	in.install(cluster.Binary)
	must(t, in.Revive(append(in.Names("host"), in.Names("stager")...)...))
	seed := in.Nodes("host")[0]
	in.granary("control", "restore", in.key(), "--dir", in.NodeDir("control-0"), "--hosts", seed.Name+"="+seed.PeerURL)
	must(t, in.Restart())
	must(t, in.Reinstate())
	in.expectSound()
	in.tour(reader, "check", record)
	in.expectTokens(reader, revoked)
}

func TestAReleasedKeyIsRotated(t *testing.T) {
	in := startReleased(t)
	record := filepath.Join(t.TempDir(), "record")
	in.tour(in.Token, "make", record)
	in.await(cluster.Whole)
	backup := strings.Fields(in.granary("control", "backup", in.key()))[1]

	in.stopAndReplaceAllBut(in.Names("host")...)
	in.await(func(s cluster.Status) bool { return len(s.Keys.Shared) == 7 })
	_, err := in.Granary("key", "rotate", "add", in.key(), "--out", t.TempDir())
	if err == nil || !strings.Contains(err.Error(), "do not answer to this key: host-0") {
		t.Fatalf("rotating the key beside old hosts: %v", err)
	}

	must(t, in.Restart())
	for _, step := range []string{"add", "switch", "retire"} {
		in.granary("key", "rotate", step, "--quiet=0", in.key(), "--out", filepath.Join(in.Dir, "config"))
	}
	in.granary("key", "check", in.key())
	must(t, in.Wipe(in.Names("control")...))
	seed := in.Nodes("host")[0]
	in.granary("control", "restore", in.key(), "--backup", backup, "--dir", in.NodeDir("control-0"), "--hosts", seed.Name+"="+seed.PeerURL)
	must(t, in.Restart())
	must(t, in.Reinstate())
	in.expectSound()
	in.tour(in.Token, "check", record)
}
