package e2e

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

func TestLostBundlesLeakNoURLAndResetOnlyTheirUsersCache(t *testing.T) {
	c := start(t)
	ann := newTenant(t, c, "ann")
	snapshot := ann.push(ann.repo, stockmimic.Bytes("weights.bin", noise(1, mib)))
	plan, err := snapshot.Plan(t.Context(), snapshot.Files[1]) // after .gitattributes
	must(t, err)
	casURL := func() string {
		grant, err := ann.Grant(t.Context(), ann.repo, "write", "main")
		must(t, err)
		return grant.CasURL
	}
	client, cp := c.Client(cluster.Current), newCheckpoint(t, 4*mib, 1)
	must(t, upload(client, repo, cp))
	await(t, c, cluster.Whole)
	loseEveryShard(t, c)
	must(t, c.Sim("drop-caches"))

	source := plan.Xorbs[plan.Terms[0].Hash][0]
	_, err = ann.send(stockmimic.Request{Method: http.MethodGet, URL: source.URL, Range: fmt.Sprint("bytes=0-", source.Ranges[0].Bytes.End)})
	refused(t, err, "status 503")
	log, err := os.ReadFile(c.Log("gateway-0"))
	must(t, err)
	if !strings.Contains(string(log), "request failed") || strings.Contains(string(log), source.URL[len(source.URL)-20:]) {
		t.Error("the log should have the failure, without the URL's signature")
	}

	before := casURL()
	refused(t, upload(client, "admin/again", cp), "run the same command again")
	must(t, upload(client, "admin/again", cp))
	pull(t, c, "admin/again", cp)
	if after := casURL(); after != before {
		t.Errorf("another user's refusal changed %s to %s", before, after)
	}
}
