package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
)

// profile saves CPU profiles of a control node as EVENT-N.prof, one for every two seconds, until ctx ends or the node does.
func (c *runCmd) profile(ctx context.Context, event string, node int) {
	must(0, os.MkdirAll(c.Profiles, 0o700))
	for n := 0; ctx.Err() == nil; n++ {
		resp, err := http.Get("http://" + c.controls.ops[node] + "/debug/pprof/profile?seconds=2")
		if err != nil {
			return
		}
		data, err := io.ReadAll(resp.Body)
		resp.Body.Close()
		if err != nil || resp.StatusCode != http.StatusOK {
			return
		}
		must(0, os.WriteFile(filepath.Join(c.Profiles, fmt.Sprintf("%s-%04d.prof", event, n)), data, 0o600))
	}
}
