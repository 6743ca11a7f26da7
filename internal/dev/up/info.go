// Package up runs a whole cluster on one machine, and injects faults into it.
//
// The cluster's folder holds:
//
//	cluster.json   addresses, pids and the admin token, while the cluster is up
//	cluster.key    the cluster's secret
//	layout.json    the nodes and their ports, kept across restarts
//	config/NAME.*  each node's flags, and the key of each but the control nodes
//	logs/NAME.log  each node's log
//	nodes/NAME     each node's own state, and nothing else
package up

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// Info is the content of cluster.json.
type Info struct {
	Endpoint   string `json:"endpoint"`
	User       string `json:"user"`
	Token      string `json:"token"`
	Nodes      []Node `json:"nodes"`
	Supervisor string `json:"supervisor"` // the URL at which `granary sim` calls `granary up`
}

// Node is one process of the cluster. A gateway's URL is its public one.
type Node struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	URL     string `json:"url"`
	PeerURL string `json:"peer_url"` // where other nodes call it
	Ops     string `json:"ops"`      // serves /metrics, /healthz, /readyz and /debug/pprof
	PID     int    `json:"pid"`      // of the last process started, which may have ended
	Dir     string `json:"dir"`
	Domain  string `json:"domain,omitempty"`
}

// ReadInfo reads the cluster.json in dir. An `up` that was killed leaves that file behind.
func ReadInfo(dir string) (info Info, err error) {
	err = readJSON(filepath.Join(dir, "cluster.json"), &info)
	return info, err
}

// isLeftOver reports whether the `up` that wrote the file has ended without removing it. The file of a cluster that
// was started in another way names no supervisor.
func (info Info) isLeftOver() bool {
	address, ok := strings.CutPrefix(info.Supervisor, "http://")
	if !ok {
		return false
	}
	conn, err := net.DialTimeout("tcp", address, time.Second)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

func readJSON(path string, v any) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(b, v)
}
