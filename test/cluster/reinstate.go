package cluster

import (
	"path/filepath"
	"time"
)

// Reinstate is the step of docs/backup.md that lets everybody in again. It waits for the restored hub to answer.
func (c *Cluster) Reinstate() (err error) {
	var token string
	for began := time.Now(); time.Since(began) < Patience; time.Sleep(250 * time.Millisecond) {
		if token == "" {
			token, err = c.Granary("admin-token", "--key="+filepath.Join(c.Dir, "cluster.key"))
		}
		if token != "" {
			if _, err = c.GranaryAs(token, "reinstate", "--all"); err == nil {
				break
			}
		}
	}
	return err
}
