package likeness

// This file keeps a dataset of many small files from being compared file by file, which takes far longer than sending them.
//
// It can cost a few files their patches, but only after many more that had none: 4 after 200, and 18 after 2,000.
// On the hub, where comparing a file takes as long as sending some megabytes, it can cost 10 MB after 50, and 100 MB after 5 GB.

import "sync"

const (
	// Comparing a file of alwaysCompared bytes takes little time beside its transfer.
	alwaysCompared = 16 << 20
	// After patientFor files in a row have got no plan, one more file is left out for each further slowerEvery.
	patientFor, slowerEvery = 32, 8
	// On the hub, after hubPatientFor such files, so many more bytes are left out for each further one.
	hubPatientFor, hubLeftOut = 4, 1 << 20
)

// patience decides which small files are compared. The zero value is ready, and safe for concurrent use.
type patience struct {
	mu              sync.Mutex
	inVain, leftOut int64 // the latter counts files, or bytes on the hub
}

func (p *patience) allows(f File, isOnHub bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	weight, most := int64(1), (p.inVain-patientFor)/slowerEvery
	if isOnHub {
		weight, most = f.Size, (p.inVain-hubPatientFor)*hubLeftOut
	}
	if f.Size >= alwaysCompared {
		return true
	} else if p.leftOut+weight <= most {
		p.leftOut += weight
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
