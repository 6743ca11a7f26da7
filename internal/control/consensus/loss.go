package consensus

import (
	"context"
	"errors"

	"granary/internal/rpc"
)

// Loss is the latest loss of commits that the operator has accepted.
//
// Its era may end before a leader has acted on it, and the next roll call may find too few empty folders to see it. So each
// node stores it before it takes part in the era, and every later era inherits it. Only the Machine's state says whether
// a leader has acted on it, so a folder that brings a settled one back late does no harm. It never allows an election.
type Loss struct {
	Era     uint64 // of the roll call that accepted it
	Term    uint64 // the Term of that era's config
	Version int    // of the state that was left; zero if a release before version 5 took the roll call
}

// loss returns the era's own loss or the one that it inherited, or the zero Loss.
func (c config) loss() Loss {
	if c.Lossy && c.Loss.Era == 0 {
		return Loss{Era: c.Era, Term: c.Term}
	}
	return c.Loss
}

// loss returns the Loss for a config that is otherwise complete.
func (c rollCall) loss(conf config) Loss {
	var latest report
	version := 0
	for _, p := range c.members() {
		r := c.reports[p]
		if r.Lineage != nil {
			version = max(version, r.Lineage.Version)
		}
		if r.Last.Index > 0 && r.Loss.Era != 0 && (latest.Loss.Era == 0 || r.hasLaterLoss(latest)) {
			latest = r
		}
	}
	if conf.Lossy {
		return Loss{conf.Era, conf.Term, version}
	}
	return latest.Loss
}

// hasLaterLoss compares the losses of two reports. If both went on from the same place, the log shows which one took effect.
func (r report) hasLaterLoss(other report) bool {
	if termsAreNear(r.Loss.Term, other.Loss.Term) {
		return other.Last.before(r.Last)
	}
	return other.Loss.Term < r.Loss.Term
}

func (s *store) loss() (l Loss, err error) {
	err = s.check(get(s.db, keyLoss, &l))
	return l, err
}

// keepLoss durably replaces the stored Loss.
func (s *store) keepLoss(l Loss) error {
	if old, err := s.loss(); err != nil || old == l {
		return err
	}
	b := s.db.NewBatch()
	put(b, keyLoss, l)
	return errors.Join(s.commit(b), s.sync())
}

// ReadLoss returns the Loss that the nodes with a leader know of, or the zero Loss.
func ReadLoss(ctx context.Context, c *rpc.Client, peers []rpc.Peer) Loss {
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	for _, r := range rpc.Each(peers, func(p rpc.Peer) report { r, _ := ask.Call(ctx, c, p, struct{}{}); return r }) {
		if r.Conf != nil && r.Leader.Name != "" {
			return r.Conf.loss()
		}
	}
	return Loss{}
}
