package api

import (
	"context"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/gateway/memory"
)

// Lookup is a request's way to the catalog. Do, Read, Fresh, Stable and Forever
// are package cluster's, each bounded by Hold.
type Lookup struct {
	Request *http.Request
	Cluster *remote.Client
}

func held[Op, R any](l Lookup, via func(context.Context, *remote.Client, Op) (R, error), op Op) (out R, err error) {
	if err := expectAnswer(l.Request.Context(), op); err != nil {
		return out, err
	}
	ctx, cancel := Hold(l.Request)
	defer cancel()
	if out, err = via(ctx, l.Cluster, op); err != nil {
		return out, err
	}
	return out, memory.Use(l.Request.Context(), answerMemory(out))
}

func Do[R any](l Lookup, cmd catalog.Command[R]) (R, error)  { return held(l, remote.Do[R], cmd) }
func Read[R any](l Lookup, q catalog.Query[R]) (R, error)    { return held(l, remote.Read[R], q) }
func Fresh[R any](l Lookup, q catalog.Query[R]) (R, error)   { return held(l, remote.Fresh[R], q) }
func Stable[R any](l Lookup, q catalog.Query[R]) (R, error)  { return held(l, remote.Stable[R], q) }
func Forever[R any](l Lookup, q catalog.Query[R]) (R, error) { return held(l, remote.Forever[R], q) }
