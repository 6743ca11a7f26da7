package web

import (
	"context"
	"testing"

	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

func TestABucketsPagesLeadToItsFiles(t *testing.T) {
	b := newBrowser(t)
	leaderapi.InspectMethod.Handle(b.Control.Mux, func(context.Context, []xet.Hash) ([]leaderapi.BundleInfo, error) { return nil, nil })
	ann := b.User("ann")
	b.User("bob")
	ann.Repo = ingesttest.Do(b.Rig, lifecycle.CreateBucket{User: ann.User, Name: "ann/runs", Private: true, Description: "<b>mine"}).ID
	b.says(b.visit(200, "ann", "/buckets/ann/runs", ""), "This bucket has no files")
	sum := must.Get(b.PutBytes(t.Context(), ann, []byte("<i>loss")))[0].SHA256
	ingesttest.Do(b.Rig, buckets.Batch{User: ann.User, Repo: ann.Repo,
		Changes: []buckets.Change{{Path: "logs/a #1.txt", SHA256: sum}, {Path: "logs", SHA256: buckets.Empty}}})

	const file = "/buckets/ann/runs/blob/logs/a%20%231.txt"
	for page, want := range map[string]string{
		"/buckets?q=runs":             `href="/buckets/ann/runs"`,
		"/buckets/ann/runs":           "&lt;b&gt;mine",
		"/buckets/ann/runs/tree":      `href="/buckets/ann/runs/tree/logs"`,
		"/buckets/ann/runs/tree/logs": `href="` + file + `"`,
		"/buckets/ann/runs/blob/logs": `href="/buckets/ann/runs/resolve/logs"`,
		file:                          "&lt;i&gt;loss",
	} {
		b.says(b.visit(200, "ann", page, ""), want)
	}
	b.visit(404, "ann", "/buckets/ann/runs/tree/log", "")
	for _, list := range []string{"/buckets/ann/runs", "/buckets/ann/runs/tree/logs", "/ann/model/tree/main"} {
		b.says(b.visit(200, "ann", list+"?after=zzz", ""), "There are no more files")
	}
	b.visit(404, "bob", file, "")
	b.omits(b.visit(200, "bob", "/buckets", ""), "ann/runs")
	b.says(b.visit(401, "", "/buckets/ann/runs/resolve/logs", "", "Accept", "text/html,application/xhtml+xml"), "/buckets/ann/runs/blob/logs?download=1")
}
