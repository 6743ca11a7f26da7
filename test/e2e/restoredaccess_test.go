package e2e

import (
	"net/http"
	"path/filepath"
	"testing"

	"granary/internal/client/hubapi"
	"granary/test/cluster"
)

func TestARestoreLetsNobodyInAndDestroysNoLastCopy(t *testing.T) {
	c := start(t)
	const model = "lab/model"
	granary(t, c, "org", "add", "lab")
	granary(t, c, "user", "add", "bob")
	granary(t, c, "org", "add-member", "lab", "bob", "--role=read")
	trainer, bob := newPusher(t, c), newPusher(t, c)
	bob.Token = granary(t, c, "token", "create", "bob")
	saved, lost := contents{"model.bin": noise(1, 300<<10)}, contents{"model.bin": noise(2, 300<<10)}
	trainer.push(anyAmount, model, saved.inFolder(t))
	await(t, c, cluster.Drained)
	granary(t, c, "control", "backup", keyFlag(c))

	granary(t, c, "org", "remove-member", "lab", "bob")
	trainer.push(anyAmount, model, lost.inFolder(t))
	server, dir := newPuller(t, c, cluster.Current), t.TempDir()
	pullBoth := func(want contents) {
		server.pull(want, anyAmount, model, "--local-dir", dir)
		server.pull(want, anyAmount, model, "--keep=1")
	}
	pullBoth(lost)

	seed := c.Nodes("host")[0]
	must(t, c.Wipe(c.Names("control")...))
	granary(t, c, "control", "restore", keyFlag(c), "--dir", c.NodeDir("control-0"), "--hosts", seed.Name+"="+seed.PeerURL)
	must(t, c.Revive(c.Names("control")...))
	eventually(t, "the key gives a token", func() bool {
		var err error
		c.Token, err = c.Granary("admin-token", keyFlag(c))
		return err == nil
	})
	restartStagersAndGateways(t, c)
	for _, user := range []pusher{trainer, bob} {
		_, err := user.hub(model).Files(t.Context(), "main")
		refused(t, err, "granary reinstate")
	}
	_, err := trainer.HF("download", model)
	refused(t, err, "granary reinstate")
	refused(t, errOf(c.Granary("token", "create", "bob")), "suspended")
	mentions(t, granary(t, c, "reinstate", "--all", "--dry-run"), "lab:read")
	granary(t, c, "org", "remove-member", "lab", "bob")
	granary(t, c, "reinstate", "--all")
	if _, err := bob.hub(model).Files(t.Context(), "main"); hubapi.Status(err) != http.StatusNotFound {
		t.Errorf("the removed member's listing ended with %v", err)
	}

	pullBoth(saved)
	for _, pattern := range []string{dir + "/.cache/huggingface/granary/altered/*", server.Home + "/hub/models--lab--model/*/altered/*"} {
		kept, _ := filepath.Glob(pattern)
		if len(kept) != 1 {
			t.Fatalf("%s matches %v", pattern, kept)
		}
		lost.areIn(t, kept[0])
	}
}
