package patching

import (
	"errors"
	"io"
	"testing"
)

func TestPatchesForPeersTakeOnlyTheRoomThatIsSpare(t *testing.T) {
	s := &set{Fetcher: &Fetcher{Spare: 150}, spool: spoolIn(t.TempDir()), pieces: []*piece{{}, {}}}
	for i, want := range []error{nil, errNotHere} {
		s.saveForPeers(s.pieces[i], make([]byte, 100))
		if err := s.Read(i, io.Discard); !errors.Is(err, want) {
			t.Errorf("reading patch %d gave %v, want %v", i, err, want)
		}
	}
}
