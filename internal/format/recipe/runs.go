package recipe

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"granary/internal/format/xet"
)

// Run is the range [From, To).
type Run struct{ From, To int }

func (r Run) Len() int { return r.To - r.From }

// Runs are in order, and do not overlap.
type Runs []Run

// Merge sorts runs and joins those that touch or overlap, in place. It never bridges a gap, since
// the bytes there may belong to a file that the caller cannot read.
func Merge(runs []Run) Runs {
	slices.SortFunc(runs, func(a, b Run) int { return cmp.Compare(a.From, b.From) })
	out := runs[:0]
	for _, r := range runs {
		if n := len(out); n > 0 && r.From <= out[n-1].To {
			out[n-1].To = max(out[n-1].To, r.To)
		} else {
			out = append(out, r)
		}
	}
	return out
}

// Len is the length of all runs together.
func (rs Runs) Len() (n int) {
	for _, r := range rs {
		n += r.Len()
	}
	return n
}

// Index returns how much of the runs lies before position at. That is the offset of at in a buffer that has the runs
// joined in order.
func (rs Runs) Index(at int) (n int) {
	for _, r := range rs {
		n += max(min(r.To, at)-r.From, 0)
	}
	return n
}

// Covers reports whether one of the runs holds all of r.
func (rs Runs) Covers(r Run) bool {
	return slices.ContainsFunc(rs, func(own Run) bool { return own.From <= r.From && r.To <= own.To })
}

// String is the form for a URL, such as "0-100,250-300".
func (rs Runs) String() string {
	texts := make([]string, len(rs))
	for i, r := range rs {
		texts[i] = fmt.Sprintf("%d-%d", r.From, r.To)
	}
	return strings.Join(texts, ",")
}

// ParseRuns reads 1 to MaxRuns runs of a bundle, as String wrote them.
func ParseRuns(text string) (rs Runs, _ error) {
	var end uint64
	for item := range strings.SplitSeq(text, ",") {
		first, second, _ := strings.Cut(item, "-")
		from, errFrom := strconv.ParseUint(first, 10, 32)
		to, errTo := strconv.ParseUint(second, 10, 32)
		if errFrom != nil || errTo != nil || from < end || to <= from || to > xet.MaxBundleDecoded || len(rs) == MaxRuns {
			return nil, fmt.Errorf("runs must be at most %d ranges FROM-TO within a bundle, in order", MaxRuns)
		}
		rs = append(rs, Run{int(from), int(to)})
		end = to
	}
	return rs, nil
}
