package hub_test

import (
	"strings"
	"testing"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestARefusalTellsTheQuotaOnlyToWriters(t *testing.T) {
	r := hubtest.New(t)
	r.User("eve")
	r.Want(200, "ann", "PUT "+hubtest.Model+"/settings", `{"private":false}`)
	ingesttest.Do(r.Rig, repos.SetQuota{By: ingesttest.Get(r.Rig, accounts.GetAccount{Name: "admin"}).ID, Owner: "ann", Limit: 777})
	for request, body := range map[string]string{
		"POST " + hubtest.Model + "/preupload/main?create_pr=1": `{"files":[{"path":"w.safetensors","size":50000000,"sample":""}]}`,
		"POST /ann/model.git/info/lfs/objects/batch":            `{"operation":"upload","objects":[{"oid":"` + strings.Repeat("a", 64) + `","size":50000}]}`,
		"POST " + hubtest.Model + "/commit/main?create_pr=1":    hubtest.Header + hubtest.File("a.txt", []byte(strings.Repeat("a", 50000))),
	} {
		for user, told := range map[string]bool{"ann": true, "eve": false} {
			if a := r.Want(413, user, request, body); strings.Contains(a.Body, "777 B") != told {
				t.Errorf("%s answers %s with %s", request, user, a.Body)
			} else if code := a.Header.Get("X-Error-Code"); code != "StorageLimitReached" {
				t.Errorf("%s answers %s with the code %q", request, user, code)
			}
		}
	}
}

func TestAFileThatTheBranchHasNeedsNoRoomInTheQuota(t *testing.T) {
	r := hubtest.New(t)
	r.PutLarge("main", "w.safetensors", r.Upload(strings.Repeat("w", 500)))
	ingesttest.Do(r.Rig, repos.SetQuota{By: ingesttest.Get(r.Rig, accounts.GetAccount{Name: "admin"}).ID, Owner: "ann", Limit: 777})
	const preupload = "POST " + hubtest.Model + "/preupload/main"
	r.Want(200, "ann", preupload, `{"mayRepeat":true,"files":[{"path":"w.safetensors","size":500,"sample":""}]}`)
	r.Want(413, "ann", preupload, `{"mayRepeat":true,"files":[{"path":"w.safetensors","size":501,"sample":""}]}`)
	r.Want(413, "ann", preupload, `{"mayRepeat":true,"files":[{"path":"new.safetensors","size":500,"sample":""}]}`)
	r.Want(413, "ann", preupload, `{"files":[{"path":"w.safetensors","size":500,"sample":""}]}`)
}
