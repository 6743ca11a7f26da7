package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"granary/internal/must"
	"granary/internal/rpc"
)

// entryOverhead is added to each entry's size, so that a limit on bytes also limits their number.
const entryOverhead = 256

type entryInfo struct {
	term   uint64
	end    int64 // running total of sizes
	change bool  // a membership change
}

// note adds e to the index in memory.
func (s *store) note(e *pb.Entry) {
	s.entries = s.entries[:e.GetIndex()-s.base.Index-1]
	info := entryInfo{e.GetTerm(), int64(len(e.GetData()) + entryOverhead), e.GetType() == pb.EntryConfChangeV2}
	if n := len(s.entries); n > 0 {
		info.end += s.entries[n-1].end
	}
	s.entries = append(s.entries, info)
}

func (s *store) loadLog() error {
	err := scan(s.db, numbered(prefixLog, s.base.Index+1), []byte{prefixLog + 1}, func(key, value []byte) error {
		if index := binary.BigEndian.Uint64(key[1:]); index != s.lastLocked().Index+1 {
			return fmt.Errorf("the log has a gap before entry %d", index)
		}
		e := new(pb.Entry)
		if err := proto.Unmarshal(value, e); err != nil {
			return err
		}
		s.note(e)
		return nil
	})
	if err == nil && s.lastLocked().Index < s.applied.Index {
		return fmt.Errorf("the log ends before applied entry %d", s.applied.Index)
	}
	return err
}

func (s *store) lastLocked() position {
	if n := len(s.entries); n > 0 {
		return position{s.entries[n-1].term, s.base.Index + uint64(n)}
	}
	return s.base
}

// progress returns the highest term seen, the last entry applied and the last one stored.
func (s *store) progress() (term uint64, applied, last position) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.term, s.applied, s.lastLocked()
}

// append writes a term and entries, replacing any from the same index on. It does not sync.
func (s *store) append(term uint64, entries []*pb.Entry) error {
	b := s.db.NewBatch()
	stored, _, last := s.progress()
	if term > stored {
		put(b, keyTerm, term)
	}
	if len(entries) > 0 && entries[0].GetIndex() <= last.Index {
		_ = b.DeleteRange(numbered(prefixLog, entries[0].GetIndex()), numbered(prefixLog, last.Index+1), nil)
	}
	for _, e := range entries {
		_ = b.Set(numbered(prefixLog, e.GetIndex()), marshal(e), nil)
	}
	if err := s.commit(b); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.term = max(term, stored)
	for _, e := range entries {
		s.note(e)
	}
	return nil
}

// compact drops the oldest applied entries, and keeps the newest keep bytes of them. To drop them in batches, it does
// nothing until they exceed keep by a quarter.
func (s *store) compact(keep int64) error {
	s.mu.Lock()
	n := int(s.applied.Index - s.base.Index)
	if n == 0 || s.entries[n-1].end-s.entries[0].end < keep+keep/4 {
		s.mu.Unlock()
		return nil
	}
	from := s.entries[n-1].end - keep
	drop := slices.IndexFunc(s.entries, func(e entryInfo) bool { return e.end > from })
	old := s.base
	base := position{s.entries[drop-1].term, old.Index + uint64(drop)}
	s.base, s.entries = base, slices.Clone(s.entries[drop:])
	s.mu.Unlock()

	b := s.db.NewBatch()
	put(b, keyBase, base)
	_ = b.DeleteRange(numbered(prefixLog, old.Index+1), numbered(prefixLog, base.Index+1), nil)
	return s.commit(b)
}

// newestRoster returns the members named last in the log, applied or not: an
// entry can be committed without this disk knowing it.
func (s *store) newestRoster() ([]rpc.Peer, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for index := s.lastLocked().Index; index > s.applied.Index; index-- {
		if !s.entries[index-s.base.Index-1].change {
			continue
		}
		e, err := s.entry(index)
		if err != nil {
			return nil, err
		}
		if _, seats := decodeChange(e); seats != nil {
			return seats.roster(), nil
		}
	}
	return s.roster, nil
}

func (s *store) entry(index uint64) (*pb.Entry, error) {
	e := new(pb.Entry)
	value, closer, err := s.db.Get(numbered(prefixLog, index))
	if err == nil {
		err = proto.Unmarshal(value, e)
		_ = closer.Close()
	}
	if err != nil {
		s.damaged(fmt.Errorf("log entry %d: %w", index, err))
	}
	return e, err
}

// Entries implements raft.Storage.
func (s *store) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if lo <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	var entries []*pb.Entry
	var size uint64
	for index := lo; index < hi; index++ {
		e, err := s.entry(index)
		if err != nil {
			return nil, err
		}
		size += uint64(proto.Size(e))
		if size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (s *store) Term(index uint64) (uint64, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	switch {
	case index < s.base.Index:
		return 0, raft.ErrCompacted
	case index == s.base.Index:
		return s.base.Term, nil
	case index > s.lastLocked().Index:
		return 0, raft.ErrUnavailable
	}
	return s.entries[index-s.base.Index-1].term, nil
}

// FirstIndex implements raft.Storage.
func (s *store) FirstIndex() (uint64, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.base.Index + 1, nil
}

// LastIndex implements raft.Storage.
func (s *store) LastIndex() (uint64, error) {
	_, _, last := s.progress()
	return last.Index, nil
}

// Snapshot implements raft.Storage with a placeholder. The sender takes the real one.
func (s *store) Snapshot() (*pb.Snapshot, error) {
	_, applied, _ := s.progress()
	if applied.Index == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &applied.Index, Term: &applied.Term}}, nil
}

// raftStorage starts a Raft id on the store. An id never restarts, so its vote
// and commit index are not stored, and its membership comes from the group.
type raftStorage struct {
	*store
	conf config
}

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	term, applied, last := s.progress()
	return &pb.HardState{Term: new(max(term, last.Term, s.conf.Term)), Commit: &applied.Index}, s.conf.state(), nil
}

func marshal(m proto.Message) []byte { return must.Get(proto.Marshal(m)) }
