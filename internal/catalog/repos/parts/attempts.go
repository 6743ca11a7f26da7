package parts

// This file keeps apart two attempts of a job that share a step's name, if their senders can say which attempt they are of.
//
// The hub cannot tell which of two attempts is the later. The one that comes second takes the step, since the first has
// usually died. A sender that names no attempt, such as a rank that is run again by hand, goes with any.

import (
	"time"

	"granary/internal/catalog"
)

// Attempt is equal for the senders of one attempt. It is zero if it is not known.
type Attempt [16]byte

// isOfAnotherAttempt reports whether the sender is known not to belong with those that the step has had.
func (c Send) isOfAnotherAttempt(s *step) bool {
	return c.Attempt != Attempt{} && s.Attempt != Attempt{} && c.Attempt != s.Attempt
}

var errDisplaced = refusal("another attempt of the job has begun to push a step of this name")

// displacedFor is how long the slow ranks of a displaced attempt are kept from a step whose parts wait. After that its name
// is more likely a new job's, which counts its restarts from zero again.
const displacedFor = 5 * time.Minute

// displace makes the step forget the attempt that it had, and refuses those of its senders that still wait.
func (c Send) displace(tx *catalog.Tx, s *step) error {
	if s.isOpen() && c.Attempt == s.Displaced && tx.Age(s.DisplacedAt, tx.Now) < displacedFor {
		return errDisplaced
	} else if s.isUnfinished() {
		s.Displaced, s.DisplacedAt = s.Attempt, tx.Now
	}
	s.Refusal = nil
	s.end(tx, c.Sender, outcome{Refusal: errDisplaced})
	return nil
}
