package main

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"
	"time"

	"granary/test/cluster"
)

// series holds values of metrics by their names and labels, as in `granary_kept_bytes` or `x_total{source="disk"}`.
type series map[string]float64

// scrape reads a node's metrics. It returns nil if the node does not answer.
func scrape(n cluster.Node) series {
	resp, err := (&http.Client{Timeout: 10 * time.Second}).Get(n.Ops + "/metrics")
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	all := series{}
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		line := lines.Text()
		space := strings.LastIndexByte(line, ' ') // a label may have spaces too
		if value, err := strconv.ParseFloat(line[space+1:], 64); err == nil && space > 0 && line[0] != '#' {
			all[line[:space]] = value
		}
	}
	return all
}

// hubSeries sums each series over the live gateways, stagers and control nodes.
func (t *target) hubSeries() series {
	sums := series{}
	if t.cluster == nil {
		return sums
	}
	for _, role := range hubRoles {
		for _, n := range t.cluster.Nodes(role) {
			for name, value := range scrape(n) {
				sums[name] += value
			}
		}
	}
	return sums
}
