// Package parts makes one commit of the files that several processes push, such as the ranks of a training job.
//
// A step is one such commit in the making. Its user names it, and says how many parts it has. A sender is one run of one
// process, with a random id. It sends one part: a list of files that it has uploaded.
//
// A part's sender may have died since it came, and the job may have started again. So once every part has come, the step
// calls the roll: each part must be confirmed by a request that names the call. Any sender that comes or goes ends the
// call, and the next has another name. So each part of a commit had a live sender at a time when all the others had
// come. The last confirmation is the command that commits.
//
// A live sender may still be of an attempt that has died. Some senders can name their attempt: see attempts.go. For the others,
// until its roll call is answered, a step remembers the files of every part that it has had. Other files for one of them,
// or another number of parts or other patterns, show that two attempts share the name.
// All senders are then refused, until the step expires.
//
// Whatever ends a sender's wait is stored under its id. A request that is repeated, or arrives late, gets that again and
// changes nothing. A push from one process is a step of one part, and so lands once by the same rule.
package parts

import (
	"crypto/sha256"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/gitobj"
)

func init() {
	catalog.RegisterQuery(catalog.V6, "GetPartState", GetState{})
	catalog.RegisterQuery(catalog.V6, "GetRollCall", GetCall{})
}

// MaxParts is the most parts of one step.
const MaxParts = 1024

// Step names a step.
type Step struct {
	User catalog.UserID
	Repo catalog.RepoID
	Rev  string
	Name string
}

// Topic implements catalog.Topical, for all of the step's commands and queries. It leaves out Rev, since a ref has several names.
func (s Step) Topic() any { return Step{User: s.User, Repo: s.Repo, Name: s.Name} }

// SenderID is chosen at random by a sender.
type SenderID [16]byte

// Sender is one process's try at one part of a step.
type Sender struct {
	Step
	Part int
	ID   SenderID
}

// Call names a roll call. It is a digest of the senders that the step has seen.
type Call [16]byte

// stage is how far one part of a step has got.
type stage byte

const (
	missing stage = iota
	withdrawn
	sent
	confirmed
)

// stepRow is a step. It stays until its last sender expires, so that a part can be recognised if it is pushed again.
type stepRow struct {
	Stages []stage // of each part
	Delete []string
	Opener SenderID // the sender that found it closed, and so gave it these two
	Call   Call
	Bytes  int        // of its parts' contents
	Commit gitobj.Oid // is set from its commit until a part comes that is no repeat
	// Refusal is set once two attempts have met under the name.
	Refusal *catalog.Error `cbor:",omitzero"`
	// LastSend is the number of the last command that brought a sender. The step expires together with that sender.
	LastSend uint64
	Senders  int // how many it has seen that are neither committed nor expired
	// These are as in Reuse.
	Uploading     []int
	Announcements int
	// Attempt is the one that its senders have named, if any has. Displaced is the one whose unfinished step that has ended.
	Attempt, Displaced Attempt   `cbor:",omitzero" since:"7"`
	DisplacedAt        time.Time `cbor:",omitzero" since:"7"`
}

// partRow is a part of a step that is unfinished, or of one that is committed.
type partRow struct {
	Files   catalog.SHA256 // a digest of its paths and their bytes
	Bytes   int            // of its contents
	Senders []SenderID     // those that wait with these files, the oldest first
}

// outcome is what has become of a sender.
type outcome struct {
	Commit  gitobj.Oid     `cbor:",omitzero"`
	Refusal *catalog.Error `cbor:",omitzero"`
	// Repeated is as in State.
	Repeated bool `cbor:",omitzero"`
}

func (o outcome) isCommit() bool { return o.Commit != gitobj.Oid{} }

func (o outcome) state() State {
	return State{Commit: o.Commit, Refusal: o.Refusal, Repeated: o.Repeated}
}

var (
	steps    = catalog.NewTable[stepRow](0x70).AddedIn(catalog.V6).ByRepo()  // repository, digest of the user, ref and name
	partRows = catalog.NewTable[partRow](0x71).AddedIn(catalog.V6).ByRepo()  // the step's key, part
	contents = catalog.NewTable[Contents](0x72).AddedIn(catalog.V6).ByRepo() // the same
	outcomes = catalog.NewTable[outcome](0x73).AddedIn(catalog.V6).ByRepo()  // repository, user, sender's id
)

// step is a step as one command or query has it.
type step struct {
	stepRow
	key  catalog.Key
	user catalog.UserID
	ref  string     // the full name of its branch
	head gitobj.Oid // of that, if it exists
}

// load reads a step, if its user may commit to its branch. One that does not exist has no stages.
func (s Step) load(v *catalog.View) (*step, error) {
	ref, err := s.target(v)
	if err != nil {
		return nil, err
	}
	name := sha256.Sum256(catalog.IDKey(s.User).Str(ref.Name + "\x00" + s.Name))
	key := catalog.IDKey(s.Repo).Bytes(name[:])
	row, _ := steps.Get(v, key)
	return &step{row, key, s.User, ref.Name, ref.Commit}, nil
}

func (s *step) partKey(part int) catalog.Key { return s.key.U64(uint64(part)) }

func (s Sender) outcomeKey() catalog.Key {
	return catalog.IDKey(s.Repo).U64(uint64(s.User)).Bytes(s.ID[:])
}

// partsAt lists the parts that are at the stage.
func (s *step) partsAt(wanted stage) (parts []int) {
	for part, stage := range s.Stages {
		if stage == wanted {
			parts = append(parts, part)
		}
	}
	return parts
}

func (s *step) isOpen() bool      { return len(s.Stages) > 0 && slices.Max(s.Stages) >= sent }
func (s *step) isCommitted() bool { return s.Commit != gitobj.Oid{} }
func (s *step) isComplete() bool  { return len(s.Stages) > 0 && slices.Min(s.Stages) >= sent }

// isUnfinished reports whether parts have come and the step has not ended, even if all their senders have given up.
func (s *step) isUnfinished() bool { return len(s.Stages) > 0 && slices.Max(s.Stages) > missing }

// endCall voids the confirmations so far, because of something that a sender has done, and stores the step.
func (s *step) endCall(tx *catalog.Tx, by SenderID) {
	sum := sha256.Sum256(slices.Concat(s.Call[:], by[:]))
	s.Call = Call(sum[:])
	for part, stage := range s.Stages {
		s.Stages[part] = min(stage, sent)
	}
	s.store(tx)
}

// settle gives each of a part's senders the outcome, and takes the part out of the step. The caller ends the call.
func (s *step) settle(tx *catalog.Tx, of Step, part int, o outcome) {
	key := s.partKey(part)
	row, found := partRows.Get(tx.View, key)
	s.Stages[part], s.Bytes = missing, s.Bytes-row.Bytes
	if !found {
		return
	}
	for _, id := range row.Senders {
		outcomes.Put(tx, Sender{Step: of, ID: id}.outcomeKey(), o)
	}
	if o.isCommit() {
		s.forgive(len(row.Senders))
		partRows.Put(tx, key, partRow{Files: row.Files})
	} else {
		partRows.Delete(tx, key)
	}
	contents.Delete(tx, key)
}

// end gives all of the step's senders the outcome.
func (s *step) end(tx *catalog.Tx, by Sender, o outcome) {
	s.keepMadeBy(tx)
	for part := range s.Stages {
		s.settle(tx, by.Step, part, o)
	}
	s.Commit, s.Opener, s.Uploading = o.Commit, SenderID{}, nil
	s.endCall(tx, by.ID)
}

// State is what a sender is told.
type State struct {
	// One of these two is set once its wait is over. A command gives a refusal here if it has changed something.
	Commit  gitobj.Oid
	Refusal *catalog.Error
	// Repeated says that the commit was made before the sender came: see reuse.go.
	Repeated bool
	// Call names the roll call. That is under way only while no part is missing or withdrawn.
	Call Call
	// Opener tells this step from the earlier ones of its name.
	Opener SenderID
	// These list the parts that have not come, and those whose senders have all given up.
	Missing, Withdrawn []int
	// Unconfirmed lists the parts that have yet to answer the roll call, or had when a withdrawal broke it off.
	Unconfirmed []int
}

// IsCalling reports whether a roll call is under way.
func (s State) IsCalling() bool { return len(s.Unconfirmed) > 0 && len(s.Withdrawn) == 0 }

// Asks reports whether a roll call waits for the part's answer.
func (s State) Asks(part int) bool { return s.IsCalling() && slices.Contains(s.Unconfirmed, part) }

// waits reports whether the sender is one of the step's.
func (s *step) waits(v *catalog.View, sender Sender) bool {
	row, _ := partRows.Get(v, s.partKey(sender.Part))
	return slices.Contains(row.Senders, sender.ID)
}

func (s *step) stateOf(v *catalog.View, sender Sender) State {
	if o, found := outcomes.Get(v, sender.outcomeKey()); found {
		return o.state()
	} else if !s.waits(v, sender) {
		return State{Refusal: refusal("the hub no longer has this part: push it again")}
	}
	state := State{Call: s.Call, Opener: s.Opener, Missing: s.partsAt(missing), Withdrawn: s.partsAt(withdrawn)}
	if s.isComplete() || slices.Contains(s.Stages, confirmed) {
		state.Unconfirmed = s.partsAt(sent)
	}
	return state
}

func refusal(message string) *catalog.Error {
	return &catalog.Error{Code: catalog.Invalid, Message: message}
}

// act calls do with the sender's step, unless the sender has its outcome already, and returns the state after that.
func (s Sender) act(v *catalog.View, do func(*step) error) (State, error) {
	if o, found := outcomes.Get(v, s.outcomeKey()); found {
		return o.state(), nil
	}
	loaded, err := s.load(v)
	if err == nil {
		err = do(loaded)
	}
	if err != nil {
		return State{}, err
	}
	return loaded.stateOf(v, s), nil
}

// GetState asks how a sender's step stands. It must not be cached.
type GetState struct{ Sender }

// Run implements Query.
func (q GetState) Run(v *catalog.View) (State, error) {
	return q.act(v, func(*step) error { return nil })
}

// GetCall is the cheap question that all of a step's waiting senders share. Its answer is State.Opener while they can only wait
// for more parts. Otherwise it is State.Call. It must not be cached.
type GetCall struct{ Step }

// Run implements Query.
func (q GetCall) Run(v *catalog.View) (Call, error) {
	s, err := q.load(v)
	if err != nil {
		return Call{}, err
	} else if s.isOpen() && !s.isComplete() {
		return Call(s.Opener), nil
	}
	return s.Call, nil
}
