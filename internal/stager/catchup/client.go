// Package catchup codes the patches for servers that the feed lacks, as after a stock upload or a long absence.
//
// The work goes to the stager that keeps the base, so only the patch crosses a link. Every gateway sends the same order to the same
// stager, which codes it once and keeps it in its feed. Where a stored patch is against the very bytes that the server has, its
// blocks are used as they are. The gateway has checked that the server may read all that an order names.
//
// Coder is the stager's side, and Client the gateway's.
package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/xet"
	"granary/internal/hedge"
	"granary/internal/parallel"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
)

// orderMethod is answered with a byte of working every so often, and then with done and the result, or failed and the reason.
const orderMethod rpc.Method[order, struct{}] = "/v8/catch-up"

const working, done, failed = 0, 1, 2

const (
	// A stager that has sent nothing for silentFor is taken to be frozen.
	silentFor = time.Second
	// stagersTried is the keeper and those that would take its place.
	stagersTried = storage.Copies
	callsAtOnce  = 8
)

// Stretch is Len decoded bytes of a bundle, which start Skip bytes after the start of a chunk. With no bundle, it is zeros.
type Stretch struct {
	_         struct{} `cbor:",toarray"`
	Bundle    xet.Hash
	Chunk     uint32
	Skip, Len int
}

// Piece is a request, and where its new bytes and its base's lie, end to end.
type Piece struct {
	Request    patch.Request
	Data, Base []Stretch
}

// order asks for the blocks of a piece, or for the bytes of its Data if it has no request.
type order struct {
	Piece
	Repo catalog.RepoID // whose purges remove the blocks
	User uint64         // whose share of the stager the work takes
}

func lenOf(stretches []Stretch) (n int) {
	for _, s := range stretches {
		n += s.Len
	}
	return n
}

// Client gives orders to stagers. It is safe for concurrent use.
type Client struct {
	cluster *remote.Client
	silent  hedge.Shuns[catalog.NodeID]
}

// NewClient returns a Client for the stagers in the cluster's roster.
func NewClient(cluster *remote.Client) *Client { return &Client{cluster: cluster} }

// IsOn reports whether every stager takes orders.
func (c *Client) IsOn() bool { return c.cluster.Has(catalog.StagersKeepTheFeed) }

// Code returns a piece's blocks, as pullpatch.AppendBlock writes them. The piece has at most patch.MaxPieceLen bytes.
func (c *Client) Code(ctx context.Context, repo catalog.RepoID, user uint64, p Piece) ([]byte, error) {
	stretches := slices.DeleteFunc(slices.Concat(p.Base, p.Data), func(s Stretch) bool { return s.Bundle == xet.Hash{} })
	longest := slices.MaxFunc(stretches, func(a, b Stretch) int { return a.Len - b.Len })
	gen, err := c.mainBase(ctx, longest.Bundle)
	if err != nil {
		return nil, err
	}
	return c.send(ctx, gen, order{p, repo, user})
}

// Read fills dst with a few stretches, of at most patch.MaxPieceLen bytes in all. It calls each of their keepers once.
func (c *Client) Read(ctx context.Context, user uint64, stretches []Stretch, dst []byte) error {
	type share struct {
		gen       uint64
		stretches []Stretch
		parts     [][]byte
	}
	var shares []*share
	byKeeper := map[catalog.NodeID]*share{}
	for _, s := range stretches {
		part := dst[:s.Len]
		dst = dst[s.Len:]
		if s.Bundle == (xet.Hash{}) {
			clear(part)
			continue
		}
		gen, err := c.mainBase(ctx, s.Bundle)
		if err != nil {
			return err
		}
		keeper, _ := kept.Keeper(c.cluster.Roster(), gen)
		if byKeeper[keeper.ID] == nil {
			byKeeper[keeper.ID] = &share{gen: gen}
			shares = append(shares, byKeeper[keeper.ID])
		}
		its := byKeeper[keeper.ID]
		its.stretches, its.parts = append(its.stretches, s), append(its.parts, part)
	}
	return parallel.For(ctx, len(shares), callsAtOnce, func(ctx context.Context, i int) error {
		got, err := c.send(ctx, shares[i].gen, order{Piece: Piece{Data: shares[i].stretches}, User: user})
		if err == nil && len(got) != lenOf(shares[i].stretches) {
			return io.ErrUnexpectedEOF
		}
		for _, part := range shares[i].parts {
			got = got[copy(part, got):]
		}
		return err
	})
}

// mainBase returns the generation whose keeper is best placed to read a bundle.
func (c *Client) mainBase(ctx context.Context, hash xet.Hash) (uint64, error) {
	found, err := remote.Stable(ctx, c.cluster, storage.GetBundles{Hashes: []xet.Hash{hash}})
	if err != nil {
		return 0, err
	}
	return found[0].MainBase(), nil
}

// errRefused is the failure of a stager that is not frozen.
var errRefused = errors.New("a stager cannot make this patch")

// send tries the keeper of a generation, and then the stagers that would take its place.
func (c *Client) send(ctx context.Context, gen uint64, o order) (result []byte, err error) {
	var well, silent []remote.Member
	for _, m := range kept.Successors(c.cluster.Roster(), gen) {
		if c.silent.Has(m.ID) {
			silent = append(silent, m)
		} else {
			well = append(well, m)
		}
	}
	stagers := append(well, silent...)
	if len(stagers) == 0 || !c.IsOn() {
		return nil, errors.New("no stager can make a patch now")
	}
	for _, m := range stagers[:min(len(stagers), stagersTried)] {
		if result, err = c.call(ctx, m.Peer(), o); err == nil || ctx.Err() != nil {
			break
		} else if !errors.Is(err, errRefused) {
			c.silent.Add(m.ID, true)
		}
	}
	return result, err
}

func (c *Client) call(ctx context.Context, stager rpc.Peer, o order) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silentFor, func() {
		hedge.LateCoder.Count(1)
		cancel()
	})
	defer silence.Stop()
	req, err := orderMethod.Request(ctx, stager, o)
	if err != nil {
		return nil, err
	}
	resp, err := c.cluster.RPC.Do(stager, req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return readAnswer(heard{resp, silence}, pullpatch.MaxWireLen(lenOf(o.Data)))
}

func readAnswer(body io.Reader, most int) ([]byte, error) {
	state := []byte{working}
	for state[0] == working {
		if _, err := io.ReadFull(body, state); err != nil {
			return nil, err
		}
	}
	result, err := io.ReadAll(io.LimitReader(body, int64(most)+1))
	if err != nil {
		return nil, err
	} else if state[0] != done {
		return nil, fmt.Errorf("%w: %.200s", errRefused, result)
	} else if len(result) > most {
		return nil, fmt.Errorf("%w: it is longer than its data", errRefused)
	}
	return result, nil
}

// heard reads an answer, and puts off the timer whenever bytes come.
type heard struct {
	resp    *http.Response
	silence *time.Timer
}

func (h heard) Read(p []byte) (int, error) {
	defer h.silence.Reset(silentFor)
	return h.resp.Body.Read(p)
}
