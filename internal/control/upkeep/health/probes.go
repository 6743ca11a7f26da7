package health

import (
	"context"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/rpc"
)

// StartProbes publishes a new picture, and starts a probe of each node that is due one. It does not wait for them.
func (m *Monitor) StartProbes() error {
	if err := m.Refresh(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	for _, n := range m.live.nodes {
		if !n.probing && !now.Before(n.probeAt) {
			n.probing = true
			node, patience := n.Node, n.patience()
			m.tenure.Go(func() {
				m.probe(m.tenure.Context(), node, patience)
				m.mu.Lock()
				defer m.mu.Unlock()
				n.probing = false
			})
		}
	}
	return nil
}

// probe asks one node for its health, and notes the outcome unless ctx ends first.
func (m *Monitor) probe(ctx context.Context, n storage.Node, patience time.Duration) {
	began := time.Now()
	h, err := keepAsking(ctx, patience, func(ctx context.Context) (rpc.Health, error) {
		h, err := m.tenure.Stores.Probe(ctx, n.Peer())
		if err == nil {
			m.noteKey(n)
		}
		return h, err
	})
	if ctx.Err() == nil {
		m.Observe(n, h, err, began, time.Now())
	}
}

// Observe takes the outcome of a probe. n is the node's record as it was when the probe began.
func (m *Monitor) Observe(n storage.Node, h rpc.Health, err error, began, ended time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.live.Observe(n.ID, h, err, n.Starts, began, ended)
}

// LastAnswer returns the node's last answer to a probe. It returns zero if that came from another start of the node
// than the record n describes.
func (m *Monitor) LastAnswer(n storage.Node) (h rpc.Health) {
	m.withVitals(n.ID, func(v *vitals) {
		if v.answer.Boot == n.BootID {
			h = v.answer
		}
	})
	return h
}

// keepAsking sends a probe several times while none is answered, and returns the first outcome. So a host that
// hangs on half its requests counts as slow, and not as down.
func keepAsking(ctx context.Context, patience time.Duration, ask func(context.Context) (rpc.Health, error)) (rpc.Health, error) {
	const asks = 8
	type outcome struct {
		rpc.Health
		err error
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	outcomes := make(chan outcome, 1)
	for {
		go func() {
			h, err := ask(ctx)
			select {
			case outcomes <- outcome{h, err}:
			default:
			}
		}()
		select {
		case o := <-outcomes:
			return o.Health, o.err
		case <-time.After(patience / asks):
		}
	}
}

// probeNow probes the chosen nodes out of turn, waits for at most the given time, and publishes a new picture.
func (m *Monitor) probeNow(ctx context.Context, wait time.Duration, choose func(*vitals) bool) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var probes sync.WaitGroup
	m.mu.Lock()
	for _, n := range m.live.nodes {
		if choose(n) {
			node, patience := n.Node, n.patience()
			probes.Go(func() { m.probe(ctx, node, patience) })
		}
	}
	m.mu.Unlock()
	probes.Wait()
	return m.Refresh()
}

// SteadySince returns those of the nodes that have answered every probe from the given time until now, with no restart.
// It probes them once more, because a node may have stopped or restarted since its last regular probe.
func (m *Monitor) SteadySince(ctx context.Context, nodes []catalog.NodeID, since time.Time) (steady []catalog.NodeID, _ error) {
	isSteady := func(n *vitals) bool {
		return slices.Contains(nodes, n.ID) && n.probed && n.failures == 0 && !n.steady.After(since)
	}
	asked := time.Now()
	err := m.probeNow(ctx, fleet.HubPatience, isSteady)
	for _, id := range nodes {
		m.withVitals(id, func(n *vitals) {
			if isSteady(n) && !n.heard.Before(asked) {
				steady = append(steady, id)
			}
		})
	}
	return steady, err
}

// ProbeAll probes every node at once and records the outcome, so that a node which has just started or come back is
// not overlooked.
func (m *Monitor) ProbeAll(ctx context.Context) error {
	if err := m.probeNow(ctx, time.Second, func(*vitals) bool { return true }); err != nil {
		return err
	}
	return m.RecordNodes()
}

// smallFleet is the most nodes for which LookAround probes every host.
const smallFleet = 128

// LookAround brings the picture up to date before an answer to the operator, so that whoever has just killed or
// restarted a node is not told that all is well. It waits for probes for little more than the given time.
func (m *Monitor) LookAround(ctx context.Context, wait time.Duration) error {
	if err := m.Confirm(ctx); err != nil {
		return err
	}
	if err := m.probeNow(ctx, wait, func(n *vitals) bool { return !n.probed || n.Role == storage.Stager && n.up() }); err != nil {
		return err
	}
	// A dead host refuses at once, and a slow one must not delay every answer.
	small := len(m.Picture().Roster.Members) <= smallFleet
	if err := m.probeNow(ctx, wait/3, func(n *vitals) bool { return small && n.Role == storage.Host }); err != nil {
		return err
	}
	return m.RecordNodes()
}
