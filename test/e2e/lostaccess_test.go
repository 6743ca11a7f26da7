package e2e

import (
	"testing"

	"granary/test/cluster"
)

// afterTheLoss checks that a name which the caller has lost can be asked about and used as before.
const afterTheLoss = `import sys, huggingface_hub as h
from huggingface_hub.utils import RepositoryNotFoundError
for repo in sys.argv[1:]:
    assert not h.repo_exists(repo) and not h.file_exists(repo, "weights.bin") and not h.HfFileSystem().exists(repo)
    try:
        h.model_info(repo)
    except RepositoryNotFoundError:
        continue
    sys.exit(repo + " was found")`

// neverHadAccess checks that downloads say only that there is no such repository.
const neverHadAccess = `import sys, huggingface_hub as h
from huggingface_hub.utils import RepositoryNotFoundError
for repo in sys.argv[1:]:
    for download in (lambda: h.hf_hub_download(repo, "weights.bin"), lambda: h.snapshot_download(repo)):
        try:
            download()
        except RepositoryNotFoundError:
            continue
        sys.exit(repo + " was found")`

func TestAServerThatHasLostAccessDoesNotUseItsOldCopy(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Gateways: 2})
	hub, ctx := goClient(c), t.Context()
	granary(t, c, "user", "add", "server")
	granary(t, c, "org", "add", "lab")
	granary(t, c, "org", "add-member", "lab", "server", "--role", "read")
	as := func(token string) func(string) *cluster.Client {
		return func(version string) *cluster.Client {
			client := c.Client(version)
			client.Token, client.Endpoint = token, c.Gateways()[1]
			return client
		}
	}
	server := as(granary(t, c, "token", "create", "server"))
	hide := func(repo string) {
		must(t, hub.Do(ctx, hub.API("", "PUT", "/api/models/"+repo+"/settings", map[string]any{"private": true}), nil))
	}
	lost := []string{"admin/hidden", "admin/deleted", "lab/model"}
	var servers []*outdatedClients
	for _, repo := range lost {
		servers = append(servers, outdate(t, hub, repo, mustFailDownloads, server))
	}
	hide("admin/hidden")
	deleteRepo(t, c, "admin/deleted")
	hide("lab/model")
	granary(t, c, "org", "remove-member", "lab", "server")
	must(t, hub.CreateRepo(ctx, "lab/later", true))
	granary(t, c, "user", "add", "newcomer")
	newcomer := as(granary(t, c, "token", "create", "newcomer"))

	must(t, c.Kill("gateway-1"))
	must(t, c.Revive("gateway-1"))
	for _, clients := range servers {
		clients.ask().check()
	}
	forEachClient(t, func(t *testing.T, version string) {
		_, err := server(version).Python(afterTheLoss, lost...)
		must(t, err)
		_, err = server(version).Python(neverHadAccess, "lab/later", "lab/never")
		must(t, err)
		_, err = newcomer(version).Python(neverHadAccess, lost...)
		must(t, err)

		own, client := "admin/again-"+version, c.Client(version)
		must(t, hub.CreateRepo(ctx, own, false))
		deleteRepo(t, c, own)
		_, err = client.HF("download", own)
		refused(t, err, "can no longer")
		_, err = client.HF("upload", own, "testdata/outage.py")
		must(t, err)
		_, err = client.HF("download", own)
		must(t, err)
	})
}
