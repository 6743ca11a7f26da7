// Package parts defines the interface between a pull, which needs parts of files, and the ways of fetching them.
//
// A revision's large files are cut into parts of a few MiB. The cuts depend on the revision alone, so all servers agree
// on them, whatever files each has already. The hub gives a hash for every part, so a part may come from anywhere.
package parts

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// ErrWrong means that the bytes which were received for a part do not have its hash.
var ErrWrong = errors.New("the bytes do not match the hub's hash")

// Set is the parts that one pull needs. A part's wire form is the encoding in which peers send it to each other. A Set
// is safe for concurrent use.
type Set interface {
	// ID is the same on every server that fetches these parts.
	ID() [32]byte
	// Files lists the SHA-256s of the files whose bytes the parts reveal, and is the same on every server. Peers serve
	// only callers who may read the repository and all of these files. The repository's own files may therefore be left
	// out, and must be if the list would be longer than peering.MaxFiles.
	Files() []string
	// Len is the number of parts.
	Len() int
	// Size bounds the length of part i's wire form.
	Size(i int) int
	// Has reports whether part i can be read, whether it was fetched or found in local files.
	Has(i int) bool
	// Wanted lists the parts that this server must still fetch, in the order that suits it best.
	Wanted() []int
	// Read writes part i's wire form, for a peer. It writes only bytes that have been checked, and nothing if the part
	// turns out to be wrong.
	Read(i int, w io.Writer) error
	// Put checks wire against the hub's hash, then stores it. It returns ErrWrong if wire is not part
	// i. Any other error, such as a full disk, ends the pull. It does not keep wire.
	Put(i int, wire []byte) error
	// FromHub fetches, checks and stores part i. It has already retried transient failures, so an error ends the pull,
	// unless ctx caused it.
	FromHub(ctx context.Context, i int) (received int64, err error)
}

// Patches is a Set whose parts are pieces of patches. Those are mostly far smaller than their Size, so it takes many
// requests at once to fill a link.
type Patches interface {
	Set
	// EndServing is called by a Fetcher that has served the set, once it has stopped. The pieces may then be freed.
	EndServing()
	// IsBehind reports whether this server is catching up on several steps, which its fleet is therefore not taking now.
	IsBehind() bool
}

// Growing is Patches whose parts come into being while it is being fetched. Wanted lists none of them.
type Growing interface {
	Patches
	// More waits until further parts are wanted. ok is false once there will be no more, or ctx has ended.
	More(ctx context.Context) (wanted []int, ok bool)
}

// MostPatchesAtOnce is how many calls of FromHub a Fetcher makes at a time for Patches, which bound their bytes themselves.
const MostPatchesAtOnce = 64

// Received counts the bytes that arrived, by their source.
type Received struct{ Hub, Peers int64 }

// Fetcher fetches every part that a Set wants. A pull may call Fetch again with the same set, if local bytes turn out
// to be wrong and more parts are wanted.
type Fetcher interface {
	Fetch(ctx context.Context, s Set) (Received, error)
}

// HubOnly is the Fetcher that uses no peers.
type HubOnly struct{}

// Fetch takes every wanted part from the hub.
func (HubOnly) Fetch(ctx context.Context, s Set) (Received, error) {
	var total atomic.Int64
	wanted, atOnce := s.Wanted(), 16
	if _, arePatches := s.(Patches); arePatches {
		atOnce = MostPatchesAtOnce
	}
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(atOnce)
	growing, grows := s.(Growing)
	for more := true; more; {
		for _, i := range wanted {
			fetching.Go(func() error {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				received, err := s.FromHub(ctx, i)
				total.Add(received)
				return err
			})
		}
		if more = grows; more {
			wanted, more = growing.More(ctx)
		}
	}
	err := fetching.Wait()
	return Received{Hub: total.Load()}, err
}
