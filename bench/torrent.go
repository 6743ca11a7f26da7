package main

import (
	"bytes"
	"context"
	"crypto/sha1"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/anacrolix/torrent"
	"github.com/anacrolix/torrent/bencode"
	"github.com/anacrolix/torrent/metainfo"
	"github.com/anacrolix/torrent/storage"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

// torrentCmd spreads the bytes of `fleet --per-process` over the same links with anacrolix/torrent.
// The torrent is private and stays on loopback. It is not encrypted, and each server is told its
// peers at no cost, both of which favour it.
type torrentCmd struct {
	Data     dataFlags `embed:""`
	Servers  int       `default:"50"`
	Link     size      `default:"25MB"`
	Part     size      `default:"4MiB"`
	Gateways int       `default:"4" help:"Seeds."`
	Peers    int       `default:"6" help:"Peers that each server dials. As many dial it."`
	Fed      int       `default:"16" help:"Servers that are told of a seed."`
}

func (c *torrentCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	shared, private := newMemoryParts(crowdSpec{Seed: c.Data.Seed, Size: int64(c.Data.Size), Part: int(c.Part)}), true
	info := metainfo.Info{Name: "checkpoint", PieceLength: int64(c.Part), Length: int64(c.Data.Size), Private: &private}
	for _, data := range shared.data {
		sum := sha1.Sum(data)
		info.Pieces = append(info.Pieces, sum[:]...)
	}
	meta := &metainfo.MetaInfo{InfoBytes: bencode.MustMarshal(info)}
	for _, servers := range []int{1, c.Servers} {
		if err := c.spread(ctx, out, meta, shared, servers, rng); err != nil {
			return err
		}
	}
	return nil
}

func (c *torrentCmd) spread(ctx context.Context, out *figures, meta *metainfo.MetaInfo, shared *memoryParts, servers int, rng *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute+30*time.Second)
	defer cancel()
	var links []*cappedLink
	var torrents []*torrent.Torrent
	for i := range c.Gateways + servers {
		link, err := newCappedLink(ctx, i+1, int64(c.Link), int64(c.Link))
		if err != nil {
			return err
		}
		cfg := torrent.NewDefaultClientConfig()
		cfg.NoDHT, cfg.DisableTrackers, cfg.DisablePEX, cfg.NoDefaultPortForwarding = true, true, true, true
		cfg.DisableTCP, cfg.DisableUTP, cfg.DisableWebtorrent, cfg.DisableWebseeds, cfg.Seed = true, true, true, true, true
		cfg.HeaderObfuscationPolicy = torrent.HeaderObfuscationPolicy{RequirePreferred: true}
		cfg.DialRateLimiter, cfg.Slogger = rate.NewLimiter(rate.Inf, 1), slog.New(slog.DiscardHandler)
		cfg.MaxUnverifiedBytes = 64 * int64(c.Part)
		// With the defaults of these two, a transfer stops after a few MB.
		cfg.MaxAllocPeerRequestDataPerConn, cfg.KeepAliveTimeout = 32<<20, 200*time.Millisecond
		cfg.DefaultStorage = pieceStore{shared, i < c.Gateways}
		client, err := torrent.NewClient(cfg)
		if err != nil {
			return err
		}
		defer client.Close()
		client.AddListener(link)
		client.AddDialer(linkDialer{link})
		t, err := client.AddTorrent(meta)
		if err != nil {
			return err
		}
		links, torrents = append(links, link), append(torrents, t)
	}
	defer cancel()
	var times samples
	var g errgroup.Group
	start, cpu := time.Now(), cpuSeconds(os.Getpid())
	for i, t := range torrents[c.Gateways:] {
		var peers []torrent.PeerInfo
		for _, other := range rng.Perm(servers)[:min(c.Peers, servers)] {
			if other != i {
				peers = append(peers, torrent.PeerInfo{Addr: links[c.Gateways+other].Addr()})
			}
		}
		for seed := range c.Gateways {
			if i < c.Fed && (servers == 1 || i%c.Gateways == seed) {
				peers = append(peers, torrent.PeerInfo{Addr: links[seed].Addr()})
			}
		}
		g.Go(func() error {
			t.DownloadAll()
			t.AddPeers(peers)
			select {
			case <-t.Complete().On():
				times.add("", time.Since(start).Seconds())
				return nil
			case <-ctx.Done():
				return fmt.Errorf("server %d has only %d bytes", i, t.BytesCompleted())
			}
		})
	}
	err := g.Wait()
	var sent int64
	for _, link := range links[:c.Gateways] {
		sent += link.sent.Load()
	}
	name := map[bool]string{true: "alone", false: "calm"}[servers == 1]
	out.set(name+"_last_s", times.quantile("", 1))
	out.set(name+"_median_s", times.median(""))
	out.set(name+"_hub_copies", float64(sent)/float64(c.Data.Size))
	out.set(name+"_cpu_s_per_gb", (cpuSeconds(os.Getpid())-cpu)/float64(servers)/gb(int64(c.Data.Size)))
	return err
}

type linkDialer struct{ link *cappedLink }

func (linkDialer) DialerNetwork() string { return "tcp" }

func (d linkDialer) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return d.link.dial(ctx, "tcp", addr)
}

// pieceStore keeps no bytes of its own. It compares what is written with the shared copy, and reads from that.
type pieceStore struct {
	shared *memoryParts
	seed   bool
}

func (s pieceStore) OpenTorrent(context.Context, *metainfo.Info, metainfo.Hash) (storage.TorrentImpl, error) {
	pieces := make([]storedPiece, len(s.shared.data))
	for i := range pieces {
		pieces[i].data, pieces[i].complete = s.shared.data[i], s.seed
	}
	return storage.TorrentImpl{Piece: func(p metainfo.Piece) storage.PieceImpl { return &pieces[p.Index()] }, Close: func() error { return nil }}, nil
}

type storedPiece struct {
	data     []byte
	mu       sync.Mutex
	complete bool
}

func (p *storedPiece) ReadAt(b []byte, off int64) (int, error) {
	return bytes.NewReader(p.data).ReadAt(b, off)
}

func (p *storedPiece) WriteAt(b []byte, off int64) (int, error) {
	if !bytes.HasPrefix(p.data[off:], b) {
		return 0, fmt.Errorf("wrong bytes")
	}
	return len(b), nil
}

func (p *storedPiece) mark(complete bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.complete = complete
	return nil
}

func (p *storedPiece) MarkComplete() error    { return p.mark(true) }
func (p *storedPiece) MarkNotComplete() error { return p.mark(false) }

func (p *storedPiece) Completion() storage.Completion {
	p.mu.Lock()
	defer p.mu.Unlock()
	return storage.Completion{Ok: true, Complete: p.complete}
}
