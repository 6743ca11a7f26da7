package bucketapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
)

func FuzzABatchIsRefusedOrCanBeListed(f *testing.F) {
	hash := strings.Repeat("ab", 32)
	f.Add(`{"type":"addFile","path":"a/b","xetHash":"` + hash + `","mtime":1.7e12,"mode":420}` + "\n\n" + `{"type":"deleteFile","path":"c"}`)
	f.Add("\ufeff" + `{"type":"copyFile","path":"d","xetHash":"` + hash + `","sourceRepoType":"model","sourceRepoId":"a/b"}`)
	f.Fuzz(func(t *testing.T, body string) {
		all, err := readBatch(t.Context(), strings.NewReader(body), int64(len(body)))
		if err != nil && api.Explain(err).Status >= http.StatusInternalServerError {
			t.Fatalf("the hub blames itself: %v", err)
		}
		for _, op := range all {
			if _, err := time.UnixMilli(op.change.Modified).UTC().MarshalJSON(); err != nil || trees.CheckPlainPath(op.change.Path) != nil {
				t.Fatalf("%+v was accepted", op)
			}
		}
	})
}
