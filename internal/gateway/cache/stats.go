package cache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// traffic is one of the ways in which bytes enter or leave the cache's memory. Each has a counter.
type traffic int

const (
	fromDisk traffic = iota
	fromPeer
	fromOrigin
	fromPush
	served
	toPeer
	copied
	trafficKinds
)

var (
	loadedBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "granary_cache_loaded_bytes_total", Help: "Bytes brought into the cache's memory, by source."}, []string{"source"})
	servedBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "granary_cache_served_bytes_total", Help: "Bytes read from the cache, by this gateway or by others."}, []string{"reader"})
	copiedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "granary_cache_copied_bytes_total", Help: "Bytes served from a copy because slow readers had used up their share of memory."})
	unsavedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "granary_cache_unsaved_bytes_total", Help: "Bytes that left memory while they waited for the cache's disk."})
	diskErrors = promauto.NewCounter(prometheus.CounterOpts{
		Name: "granary_cache_disk_errors_total", Help: "Cache files that were corrupt or could not be read, written or removed."})
	peerFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "granary_cache_peer_failures_total", Help: "Times that another gateway was passed over after failing or stalling."})

	counters = [trafficKinds]prometheus.Counter{
		fromDisk:   loadedBytes.WithLabelValues("disk"),
		fromPeer:   loadedBytes.WithLabelValues("peer"),
		fromOrigin: loadedBytes.WithLabelValues("origin"),
		fromPush:   loadedBytes.WithLabelValues("push"),
		served:     servedBytes.WithLabelValues("local"),
		toPeer:     servedBytes.WithLabelValues("peer"),
		copied:     copiedBytes,
	}
)

func (c *Cache) count(s traffic, n int) {
	c.counts[s].Add(int64(n))
	counters[s].Add(float64(n))
}

// Stats describes a cache in bytes. The totals run from its start.
type Stats struct {
	Size       int64 `json:"size_bytes"`
	Memory     int64 `json:"memory_bytes"`
	Disk       int64 `json:"disk_bytes"`
	Served     int64 `json:"served_bytes"`
	ToPeers    int64 `json:"to_peers_bytes"`
	FromDisk   int64 `json:"from_disk_bytes"`
	FromPeers  int64 `json:"from_peers_bytes"`
	FromOrigin int64 `json:"from_origin_bytes"`
}

// Stats returns the current figures.
func (c *Cache) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Stats{
		Size: c.memory.size, Memory: c.memory.used, Disk: c.policy.bytes(),
		Served: c.counts[served].Load(), ToPeers: c.counts[toPeer].Load(),
		FromDisk: c.counts[fromDisk].Load(), FromPeers: c.counts[fromPeer].Load(), FromOrigin: c.counts[fromOrigin].Load(),
	}
}
