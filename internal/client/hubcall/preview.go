package hubcall

// This file reads what the hub sends after the news of a commit: see pullpatch.Preview.

import (
	"context"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/client/hubapi"
	"granary/internal/format/pullpatch"
)

// Preview may still be on its way.
type Preview struct {
	arrived chan struct{}
	wire    []byte
}

// Previewed is what a Preview says of a commit. The zero value says nothing.
type Previewed struct {
	Files []hubapi.File // as FilesWithSHA256 gives them
	Plans pullpatch.Unasked
}

// Open waits for a preview, which may be nil. It returns nothing of one that is missing or malformed.
func (c *Client) Open(ctx context.Context, p *Preview) (none Previewed) {
	if p == nil {
		return none
	}
	select {
	case <-p.arrived:
	case <-ctx.Done():
		return none
	}
	c.received.Add(int64(len(p.wire)))
	var sent pullpatch.Preview
	if cbor.Unmarshal(p.wire, &sent) != nil {
		return none
	}
	files, err := hubapi.ParseFiles(sent.Listing)
	if err != nil || lacksSHA256(files) {
		return none
	}
	sizeOf, sizes, index := map[string]int64{}, make([]int64, len(sent.Files)), map[string]int{}
	for _, f := range files {
		sizeOf[f.SHA256] = f.Size
	}
	for i, sum := range sent.Files {
		sizes[i], index[sum] = sizeOf[sum], i
	}
	answer, err := pullpatch.ParseAnswer(sent.Plans, sizes)
	if err != nil {
		return Previewed{Files: files}
	}
	c.passes.keep(answer.Passes)
	return Previewed{files, pullpatch.Unasked{Answer: answer, Index: index, Early: sent.Early}}
}
