package sim

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"

	"granary/internal/piece"
	"granary/internal/rpc"
)

const deletePieces rpc.Method[[]piece.Name, struct{}] = "/v1/delete"

// droppingWriter simulates a host that acknowledges a shard and does not keep it. It lets the real store write the
// shard, and deletes it just before the store's receipt is sent, so the receipt is as valid as any.
type droppingWriter struct {
	http.ResponseWriter
	store http.Handler
	name  piece.Name
}

// dropping wraps the writer for a PUT whose piece is to be dropped. It drops only shards, and returns w itself for a
// staged copy.
func dropping(w http.ResponseWriter, r *http.Request, next http.Handler) http.ResponseWriter {
	var name piece.Name
	if _, err := fmt.Sscanf(r.URL.Path, piece.PiecePath+"%x-%x-%x", &name.Gen, &name.Attempt, &name.Index); err != nil || name.Index == piece.Copy {
		return w
	}
	return &droppingWriter{w, next, name}
}

func (w *droppingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *droppingWriter) Write(receipt []byte) (int, error) {
	req, err := deletePieces.Request(context.Background(), rpc.Peer{}, []piece.Name{w.name})
	if err != nil {
		return 0, err
	}
	w.store.ServeHTTP(httptest.NewRecorder(), req)
	return w.ResponseWriter.Write(receipt)
}
