//go:build extra

package extra

import (
	"testing"

	"granary/test/cluster"
)

func TestTorchAndDatasetsUseABucket(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	for i, step := range []string{"save", "load"} {
		client := c.Client("ml")
		client.Endpoint = c.Gateways()[i]
		run(t, client, "bucket_libraries.py", step)
	}
}
