package hub_test

import (
	"strings"
	"testing"

	"granary/internal/catalog/repos"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

// The JavaScript client gets its Xet token from an LFS batch, and refreshes it at once.
func TestAReaderCanRefreshTheTokenFromAnLFSBatch(t *testing.T) {
	r := hubtest.New(t)
	ingesttest.Do(r.Rig, repos.SetPrivate{User: r.Ann.User, Repo: r.Ann.Repo})
	r.User("rea")
	batch := hubtest.Decode[struct {
		Objects []struct {
			Actions map[string]struct{ Href string }
		}
	}](r.Want(200, "rea", "POST /ann/model.git/info/lfs/objects/batch",
		`{"operation":"upload","transfers":["xet"],"objects":[{"oid":"`+strings.Repeat("1", 64)+`","size":5}]}`))
	href := batch.Objects[0].Actions["upload"].Href
	r.Want(200, "rea", "GET "+href[strings.Index(href, "/api/"):], "")
}
