//go:build extra

package extra

import (
	"testing"

	"granary/test/cluster"
)

func TestTheClientsModelParsesAWebhooksPayload(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	run(t, c.Client("ml"), "webhook_receiver.py", c.Program())
}
