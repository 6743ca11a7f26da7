package likeness

// This file keeps a dataset of many small files from being compared file by file, which takes far longer than sending them.
//
// It can cost a few files their patches, but only after many more that had none: 4 after 200, and 18 after 2,000.

import "sync"

const (
	// Comparing a file of alwaysCompared bytes takes little time beside its transfer.
	alwaysCompared = 16 << 20
	// After patientFor files in a row have got no plan, one more file is left out for each further slowerEvery.
	patientFor, slowerEvery = 32, 8
)

// patience decides which small files are compared. The zero value is ready, and safe for concurrent use.
type patience struct {
	mu              sync.Mutex
	inVain, leftOut int
}

func (p *patience) allows(f File) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f.Size >= alwaysCompared {
		return true
	} else if p.leftOut < (p.inVain-patientFor)/slowerEvery {
		p.leftOut++
		return false
	}
	p.leftOut = 0
	return true
}

func (p *patience) note(hasFound bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inVain++
	if hasFound {
		p.inVain = 0
	}
}
