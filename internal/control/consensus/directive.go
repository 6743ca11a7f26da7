package consensus

import (
	"bytes"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
)

// directive is a log entry that is meant for the replicas themselves, and never reaches the Machine.
type directive struct {
	Digest *digestOrder `cbor:",omitempty"` // see compare.go
	Skip   uint64       `cbor:",omitempty"` // the index of an earlier entry; see skip.go
}

// directiveTicket starts a directive's entry, where a command's entry has its ticket.
var directiveTicket = bytes.Repeat([]byte{0xff}, ticketSize)

func directiveIn(e *pb.Entry) (d directive, ok bool) {
	body, ok := bytes.CutPrefix(e.GetData(), directiveTicket)
	ok = ok && e.GetType() == pb.EntryNormal && cbor.Unmarshal(body, &d) == nil
	return d, ok
}

// direct proposes d. The caller holds Raft's lock.
func (g *group) direct(d directive) error {
	return g.raft.Propose(append(bytes.Clone(directiveTicket), encode(d)...))
}

// obey runs once the directive's entry has been applied, and before the next is.
func (g *group) obey(d directive) error {
	if d.Digest != nil {
		g.startDigest(*d.Digest)
		return nil
	}
	return g.confirmSkip(d.Skip)
}
