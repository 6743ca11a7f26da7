package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"granary/internal/parallel"
	"granary/test/cluster"
)

// profile saves a CPU profile of each node but the hosts as NAME.prof, if the run has a folder for them. The profiles cover
// the pauses of all steps, and a second for each.
func (r *stepRun) profile(ctx context.Context) (wait func() error) {
	if r.Profiles == "" {
		return func() error { return nil }
	}
	nodes := slices.DeleteFunc(r.hub.cluster.Nodes(""), func(n cluster.Node) bool { return n.Role == "host" })
	seconds, done := int((r.Pause.Seconds()+1)*float64(r.Steps)), make(chan error, 1)
	go func() {
		done <- parallel.For(ctx, len(nodes), len(nodes), func(ctx context.Context, i int) error {
			profile, err := get(ctx, fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", nodes[i].Ops, seconds))
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(r.Profiles, nodes[i].Name+".prof"), profile, 0o600)
		})
	}()
	return func() error { return <-done }
}

func get(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return answerTo(request)
}

// answerTo returns the body of an answer with status 200.
func answerTo(request *http.Request) ([]byte, error) {
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if answer.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s: %s", request.URL, answer.Status, body)
	}
	return body, err
}
