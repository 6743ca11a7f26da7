package api

import (
	"net/http"
	"testing"
)

func TestALoadBalancerNeitherHidesTheClientsHookNorPassesForIt(t *testing.T) {
	const id, root = "bc6f4dfb-b30a-4862-af0a-5cfe827610d8", "Root=1-659fc3fa-3031673e0f92c71a2260dbe2"
	for trace, hasHook := range map[string]bool{
		"": false, root: false, root + "; ": false, "Self=1-2-3;" + root + ";Parent=53995c3f42cd8ad8;Sampled=1": false,
		id: true, root + ";" + id: true, "Self=1-2-3;" + root + ";" + id: true,
	} {
		c, _ := Stock(&http.Request{Header: http.Header{"User-Agent": {"hf_hub/2.10.0"}, "X-Amzn-Trace-Id": {trace}}})
		if c.OwnHTTPClient == hasHook || c.LabelsDownloads != hasHook {
			t.Errorf("%q gives %+v", trace, c)
		}
	}
}
