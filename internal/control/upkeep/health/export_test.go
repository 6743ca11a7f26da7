package health

import (
	"time"

	"granary/internal/catalog"
)

// These give the tests in package health_test access to internals. Those tests need package upkeeptest, which imports this one.

const TestPieceLen = testPieceLen

var TestPieces = testPieces

func TermsFor(hostLostAfter time.Duration) trialTerms { return trialTerms{hostLostAfter} }

func (t trialTerms) FirstCheck(lapses int) time.Duration { return t.firstCheck(lapses) }
func (t trialTerms) Length(lapses int) time.Duration     { return t.length(lapses) }

func (e Examiner) WithTerms(hostLostAfter time.Duration) *Examiner {
	e.hostLostAfter = hostLostAfter
	return &e
}

func (m *Monitor) SetProbeDue(id catalog.NodeID, at time.Time) {
	m.withVitals(id, func(n *vitals) { n.probeAt = at })
}

func (m *Monitor) LengthenSilence(id catalog.NodeID, by time.Duration) {
	m.withVitals(id, func(n *vitals) { n.heard, n.excused = n.heard.Add(-by), n.excused.Add(-by) })
}

func (m *Monitor) AssumeProbed() {
	for _, n := range m.live.nodes {
		n.probed = true
	}
}

func (l *Liveness) ProbeAt(id catalog.NodeID) time.Time { return l.nodes[id].probeAt }
