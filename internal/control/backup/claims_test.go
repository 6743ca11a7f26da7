package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// liars stands for hosts of which those numbered above 30 claim shards that they do not have.
type liars struct{ content string }

func (l liars) Read(_ context.Context, g storage.Generation, _ int64, dst []byte, _ func(int)) (damaged []storage.Location, err error) {
	for at := range g.Pieces() {
		if at.Node > storage.Shards {
			damaged, err = append(damaged, at), shardio.ErrUnreadable
		}
	}
	copy(dst, l.content)
	return damaged, err
}

func TestReadPassesOverFalseClaimsAndChecksTheSegment(t *testing.T) {
	x := index{Backup: storage.Backup{ID: 1}, Sums: [][sha256.Size]byte{sha256.Sum256([]byte("good"))},
		Segments: []storage.Generation{{Ref: bundle.Ref{Gen: Reserved | 1, BodyLen: 4}}}}
	s := newClaims(piece.Client{}, nil)
	for shard := range storage.Shards {
		claimants := []claim{{host: storage.Node{ID: catalog.NodeID(1 + shard)}}}
		for liar := range catalog.NodeID(20) {
			claimants = append(claimants, claim{host: storage.Node{ID: storage.Shards + 1 + liar}})
		}
		s.pieces[shardName(1, 0, shard)] = claimants
	}
	if data, err := s.read(t.Context(), liars{"good"}, x, 0, make([]byte, 4)); err != nil || string(data) != "good" {
		t.Fatalf("read %q, %v", data, err)
	}
	if _, err := s.read(t.Context(), liars{"gold"}, x, 0, make([]byte, 4)); err == nil {
		t.Fatal("wrong bytes were accepted")
	}
}

// refusers stands for hosts of which only those numbered up to 10 answer, each for the one shard that it has.
type refusers struct{}

func (refusers) Read(_ context.Context, g storage.Generation, _ int64, _ []byte, _ func(int)) ([]storage.Location, error) {
	for i, p := range g.Shards[:storage.ShardsNeeded] {
		if p.Node != catalog.NodeID(1+i) {
			return nil, shardio.ErrUnreadable
		}
	}
	return nil, nil
}

func TestHostsThatClaimEveryShardAndGiveNoneDisplaceNoHonestHost(t *testing.T) {
	x := index{Backup: storage.Backup{ID: 1}, Segments: []storage.Generation{{Ref: bundle.Ref{Gen: Reserved | 1}}}}
	s := newClaims(piece.Client{}, nil)
	for own := range storage.Shards {
		host := storage.Node{ID: catalog.NodeID(1 + own), Name: fmt.Sprint("host-", own)}
		written := storage.Node{ID: 100 + host.ID, Name: host.Name} // a restore numbers the hosts anew
		x.Hosts, x.Segments[0].Shards = append(x.Hosts, written), append(x.Segments[0].Shards, storage.Piece{Node: written.ID})
		for shard := range storage.Shards {
			name := shardName(1, 0, shard)
			if shard == own || own >= storage.ShardsNeeded {
				s.pieces[name] = append(s.pieces[name], claim{host: host})
			}
		}
	}
	if _, err := s.read(t.Context(), refusers{}, x, 0, nil); err != nil {
		t.Fatal(err)
	}
}

func TestABackupDoesNotCountAsDeletedWhileItsHostsAreSilentOrEmpty(t *testing.T) {
	x := index{Backup: storage.Backup{ID: 5}, Segments: []storage.Generation{{}}}
	for id := range catalog.NodeID(storage.Shards) {
		x.Hosts = append(x.Hosts, storage.Node{ID: id + 1, Name: fmt.Sprint("host-", id)})
		x.Segments[0].Shards = append(x.Segments[0].Shards, storage.Piece{Node: id + 1})
	}
	for withIndex, want := range map[int]bool{20: false, 21: true} {
		s := newClaims(piece.Client{}, nil)
		for _, host := range x.Hosts[:withIndex] {
			s.pieces[indexName(5)] = append(s.pieces[indexName(5)], claim{host: host})
		}
		if s.isDeleted(x) != want {
			t.Errorf("with %d hosts that have only the index, the backup counts as deleted: %v", withIndex, !want)
		}
	}
}
