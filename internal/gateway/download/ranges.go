package download

import (
	"net/http"
	"strings"

	"granary/internal/gateway/api"
)

// byteRange is bytes [From, To) of a file, a bundle's body or what a URL serves.
type byteRange struct {
	_        struct{} `cbor:",toarray"`
	From, To int64
}

// parseRanges reads a Range header for size bytes, and cuts each range to fit. No header means everything.
func parseRanges(header string, size int64) (ranges []byteRange, _ error) {
	if header == "" {
		return []byteRange{{To: size}}, nil
	}
	list, isBytes := strings.CutPrefix(header, "bytes=")
	for spec := range strings.SplitSeq(list, ",") {
		from, to, ok := api.ParseRange(spec, size)
		if !ok || !isBytes || len(ranges) == rangesPerURL {
			return nil, api.Invalid("the Range header must be bytes=FIRST-LAST, with at most %d ranges", rangesPerURL)
		}
		if from == size {
			return nil, api.Errorf(http.StatusRequestedRangeNotSatisfiable, "the range starts after the last of %d bytes", size)
		}
		ranges = append(ranges, byteRange{From: from, To: to})
	}
	return ranges, nil
}
