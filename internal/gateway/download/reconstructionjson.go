package download

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"

	"granary/internal/must"
)

type planTerm struct {
	Hash   string   `json:"hash"`
	Size   int      `json:"unpacked_length"`
	Chunks interval `json:"range"`
}

type planRange struct {
	Chunks interval `json:"chunks"`
	Bytes  interval `json:"bytes"`
}

// planFetch is one URL in the form RangesPerURL.
type planFetch struct {
	URL    string      `json:"url"`
	Ranges []planRange `json:"ranges"`
}

// rangeFetch is one range of a URL in the form URLPerRange.
type rangeFetch struct {
	Chunks interval `json:"range"`
	URL    string   `json:"url"`
	Bytes  interval `json:"url_range"`
}

// writeJSON sends the reconstruction an item at a time, since that of a much fragmented file can take hundreds of megabytes.
func (r *reconstruction) writeJSON(w io.Writer, form Form, urlOf func(urlClaims) string) {
	out, names := &jsonList{Writer: bufio.NewWriterSize(w, 32<<10)}, map[uint32]string{}
	defer out.Flush()
	out.begin(`{"offset_into_first_range":%d,"terms":[`, r.skip)
	for i, t := range r.Terms {
		if trimmed, ok := r.ends[i]; ok {
			t = trimmed
		}
		if names[t.Bundle] == "" {
			names[t.Bundle] = r.Refs[t.Bundle].Hash.String()
		}
		out.add(planTerm{names[t.Bundle], int(t.Size), interval{int(t.Start), int(t.End)}})
	}
	out.begin(`],%q:{`, map[Form]string{URLPerRange: "fetch_info", RangesPerURL: "xorbs"}[form])
	between := ""
	for _, claims := range r.fetches {
		if claims == nil {
			continue
		}
		out.begin(`%s%q:[`, between, claims[0].Ref.Hash.String())
		for _, c := range claims {
			out.addFetch(form, planFetch{urlOf(c), c.planRanges()})
		}
		_ = out.WriteByte(']')
		between = ","
	}
	_, _ = out.WriteString("}}")
}

func (c urlClaims) planRanges() (ranges []planRange) {
	places, _ := c.places()
	for i, s := range c.Spans {
		ranges = append(ranges, planRange{interval{s.Start, s.End}, interval{int(places[i].From), int(places[i].To) - 1}})
	}
	return ranges
}

// jsonList writes the items of one JSON list after another. A write fails only if the client has left.
type jsonList struct {
	*bufio.Writer
	hasItem bool
}

// begin writes the text that comes before the next list's first item.
func (l *jsonList) begin(format string, args ...any) {
	fmt.Fprintf(l, format, args...)
	l.hasItem = false
}

func (l *jsonList) add(item any) {
	if l.hasItem {
		_ = l.WriteByte(',')
	}
	_, _ = l.Write(must.Get(json.Marshal(item)))
	l.hasItem = true
}

func (l *jsonList) addFetch(form Form, f planFetch) {
	if form == RangesPerURL {
		l.add(f)
		return
	}
	for _, r := range f.Ranges {
		l.add(rangeFetch{r.Chunks, f.URL, r.Bytes})
	}
}
