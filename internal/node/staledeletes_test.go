package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"granary/internal/catalog"
	"granary/internal/piece"
	"granary/internal/rpc"
)

func TestOnlyACallerOfTheClustersVersionDeletesPieces(t *testing.T) {
	client := rpc.NewClient(rpc.NewSecret(), "control-0")
	defer client.Close()
	for version, allowed := range map[catalog.Version]bool{catalog.Latest - 1: true, catalog.Latest: true, catalog.Latest + 1: false} {
		reached := make(chan struct{}, 1)
		server := httptest.NewServer(refuseStaleDeletes(func() catalog.Version { return version },
			http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached <- struct{}{} })))
		err := piece.Client{RPC: client}.Delete(t.Context(), rpc.Peer{Name: "stager-0", URL: server.URL}, []piece.Name{{Gen: 1, Attempt: 1}})
		server.Close()
		if (len(reached) == 1) != allowed || (rpc.Status(err) == http.StatusUpgradeRequired) == allowed {
			t.Errorf("at version %d, the store got %d orders, and the caller %v", version, len(reached), err)
		}
	}
}
