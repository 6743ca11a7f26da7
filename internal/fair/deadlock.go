package fair

// breakDeadlock refuses one extension if that is the only way in which others can go on, and reports whether it did.
// Call it when no waiter fits.
//
// An owner is deadlocked if all that it uses is held by its waiting extensions, and each would take it beyond Share. The
// whole pool is deadlocked if all that anybody uses is held like that. The owner that uses most then gives way.
func (p *Pool) breakDeadlock() bool {
	var largest *queue
	var held int64
	for _, q := range p.waiting {
		own, smallest := q.stuck()
		held += own
		if q.cheapest() < 0 {
			continue
		}
		if own == p.inUse[q.owner] && own+smallest > p.Share() {
			p.refuseOne(q)
			return true
		}
		if largest == nil || p.inUse[q.owner] > p.inUse[largest.owner] {
			largest = q
		}
	}
	if largest == nil || held < p.size-p.free {
		return false
	}
	p.refuseOne(largest)
	return true
}

func (p *Pool) refuseOne(q *queue) {
	i := q.cheapest()
	q.waiters[i].ended <- ErrDeadlock
	p.remove(q, i)
}

// stuck returns what the queue's extensions hold together, and the least that one of them asks for.
func (q *queue) stuck() (held, smallest int64) {
	for i, w := range q.waiters[:q.extensions] {
		held += w.held.Amount
		if i == 0 || w.amount < smallest {
			smallest = w.amount
		}
	}
	return held, smallest
}

// cheapest returns the index of the extension to refuse, or -1 if none may be. It is the one that holds least, so the
// request that has got furthest always finishes.
func (q *queue) cheapest() int {
	at := -1
	for i, w := range q.waiters[:q.extensions] {
		if w.held.Amount > 0 && !w.held.Firm && (at < 0 || w.held.Amount < q.waiters[at].held.Amount) {
			at = i
		}
	}
	return at
}
