package feed

// This file finds records' outlines.

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
)

var recordsSought = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_feed_sought_total",
	Help: "Bundles whose patch a gateway has looked for in the feed, by result: found or absent."}, []string{"result"})

const (
	findWithin = arrivalWait + time.Second
	// lastAnswerWait is how long a search waits for one stager once all the others have said that they lack a record. That one
	// has it only if the other copy is lost.
	lastAnswerWait = 100 * time.Millisecond
)

// batch is the keys that one stager is asked for, and its answer, which is nil if the call failed.
type batch struct {
	stager   remote.Member
	keys     []Key
	indexes  []int // among all the keys
	outlines [][]byte
}

// sought counts the stagers that are up and were asked for one record, those that have yet to answer, and those that lack it.
type sought struct{ asked, silent, lacking int }

// patience is how much longer the record is worth waiting for.
func (s sought) patience() time.Duration {
	switch {
	case s.silent == 0:
		return leastPatience // for the stagers that are down
	case s.lacking >= max(s.asked-1, 1):
		return lastAnswerWait
	}
	return findWithin
}

// Find looks for records in one round of calls, with one call to each stager. It calls settle once for each key, as soon as it has
// the outline, and otherwise with nil.
func (r *Reader) Find(keys []Key, settle func(i int, o *Outline)) {
	absent := r.findAmong(stagersOf(r.cluster), keys, settle)
	recordsSought.WithLabelValues("found").Add(float64(len(keys) - absent))
	recordsSought.WithLabelValues("absent").Add(float64(absent))
}

func (r *Reader) findAmong(stagers []remote.Member, keys []Key, settle func(i int, o *Outline)) (absent int) {
	batches, open := map[catalog.NodeID]*batch{}, map[int]*sought{}
	for i, k := range keys {
		open[i] = &sought{}
		for _, m := range k.candidatesIn(stagers) {
			if batches[m.ID] == nil {
				batches[m.ID] = &batch{stager: m}
			}
			b := batches[m.ID]
			b.keys, b.indexes = append(b.keys, k), append(b.indexes, i)
			if m.Up {
				open[i].asked++
				open[i].silent++
			}
		}
	}
	answered := make(chan *batch, len(batches))
	for _, b := range batches {
		go r.ask(b, answered)
	}
	for left := len(batches); left > 0 && len(open) > 0; left-- {
		var patience time.Duration
		for _, s := range open {
			patience = max(patience, s.patience())
		}
		select {
		case b := <-answered:
			b.settle(open, settle)
		case <-time.After(patience):
			left = 0
		}
	}
	for i := range open {
		settle(i, nil)
	}
	return len(open)
}

// ask goes on after Find has returned, since a call that is cancelled loses its connection.
func (r *Reader) ask(b *batch, answered chan<- *batch) {
	ctx, cancel := context.WithTimeout(context.Background(), findWithin)
	defer cancel()
	if outlines, err := outlinesMethod.Call(ctx, r.cluster.RPC, b.stager.Peer(), b.keys); err == nil && len(outlines) == len(b.keys) {
		b.outlines = outlines
	}
	answered <- b
}

// settle takes the records that the stager has given out of open.
func (b *batch) settle(open map[int]*sought, found func(i int, o *Outline)) {
	for j, i := range b.indexes {
		s := open[i]
		if s == nil {
			continue
		} else if b.stager.Up {
			s.silent--
		}
		if b.outlines == nil {
			continue
		} else if o, err := parseOutline(b.keys[j], b.outlines[j]); err == nil {
			o.from = b.stager.Peer()
			delete(open, i)
			found(i, o)
		} else if b.stager.Up && len(b.outlines[j]) == 0 {
			s.lacking++
		}
	}
}
