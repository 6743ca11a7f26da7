package browsing_test

import (
	"bytes"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
)

func TestASmallFileWithAFlippedBitIsNotServed(t *testing.T) {
	const right, wrong = "rate: 0.01", "rate: 0.03"
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	file := r.Put(repo, "config.yaml", trees.Inline, right)
	r.Commit(repo, file)
	read := browsing.GetBlob{Repo: repo, SHA256: file.ContentSum()}
	if got := catalogtest.Ask(r, read); string(got) != right {
		t.Fatalf("the file is %q", got)
	}
	rows := must.Get(r.DB.NewIter(nil))
	for rows.First(); rows.Valid(); rows.Next() {
		must.Do(r.DB.Set(rows.Key(), bytes.ReplaceAll(rows.Value(), []byte(right), []byte(wrong)), nil))
	}
	must.Do(rows.Close())
	if got, err := read.Run(r.View()); catalog.CodeOf(err) != browsing.Damaged {
		t.Errorf("the damaged file gave %q, %v", got, err)
	}
}
