package purge_test

import (
	"fmt"
	"net/http"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestATagOutlastsARetentionPassOfManySteps(t *testing.T) {
	r, rule := newRig(t), policies.Rule{Last: 1}
	var due []catalog.SHA256
	for i := range 30 {
		due = append(due, r.Upload(fmt.Sprint("weights ", i)))
		r.PutLarge("main", "w.bin", due[i])
	}
	r.PutLarge("main", "w.bin", r.Upload("newest"))
	ingesttest.Do(r.Rig, policies.SetRule{User: r.Ann.User, Repo: r.Ann.Repo, Rule: &rule})
	checked := ingesttest.Get(r.Rig, purging.ListHeads{Repo: r.Ann.Repo}).LastCommand
	r.Listen(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.Server.ServeHTTP(w, req.WithContext(remote.ForClient(req.Context(), func() bool {
			if len(due) > 0 {
				ingesttest.Do(r.Rig, purging.Expire{Repo: r.Ann.Repo, Rule: rule, Checked: checked, SHA256s: due[:1]})
				due = due[1:]
			}
			return false
		})))
	}))
	r.Want(200, "ann", "POST "+hubtest.Model+"/tag/main", `{"tag":"v1"}`)
}
