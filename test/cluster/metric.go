package cluster

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// Metric sums the nodes' metrics whose lines start with prefix.
func Metric(nodes []Node, prefix string) (sum float64, _ error) {
	for _, n := range nodes {
		resp, err := http.Get(n.Ops + "/metrics")
		if err != nil {
			return 0, err
		}
		text, err := io.ReadAll(resp.Body)
		if err := errors.Join(err, resp.Body.Close()); err != nil {
			return 0, err
		}
		for line := range strings.SplitSeq(string(text), "\n") {
			if strings.HasPrefix(line, prefix) {
				value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
				if err != nil {
					return 0, err
				}
				sum += value
			}
		}
	}
	return sum, nil
}
