package linux

// This file finds mapped files in /proc, which shows the user's own processes in this namespace, or all of them to root.

import (
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

type mapping uint8

const (
	notMapped mapping = iota
	forReading
	forWriting
)

// lastSearch serves further questions for as long again as it took. It is out of date by that much anyway, and a folder of many
// files would otherwise cost a search for each.
var lastSearch struct {
	sync.Mutex
	found map[uint64]mapping
	until time.Time
}

// mappingOf goes by the inode's number alone, since on overlayfs the device that /proc gives differs between kernels. So it can
// take a file for mapped because one on another disk is.
func mappingOf(f *os.File) mapping {
	var file unix.Stat_t
	if unix.Fstat(int(f.Fd()), &file) != nil {
		return notMapped
	}
	lastSearch.Lock()
	defer lastSearch.Unlock()
	if start := time.Now(); start.After(lastSearch.until) {
		lastSearch.found = searchMappings()
		lastSearch.until = time.Now().Add(time.Since(start))
	}
	return lastSearch.found[file.Ino]
}

func searchMappings() map[uint64]mapping {
	found := map[uint64]mapping{}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		areas, _ := p.ProcMaps() // The process may have ended, or be another user's.
		for _, area := range areas {
			kind := forReading
			if area.Perms.Write && area.Perms.Shared {
				kind = forWriting
			}
			found[area.Inode] = max(found[area.Inode], kind)
		}
	}
	return found
}
