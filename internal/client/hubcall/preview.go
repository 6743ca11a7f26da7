package hubcall

// This file reads what the hub sends after the news of a commit: see pullpatch.Preview.

import (
	"context"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/client/hubapi"
	"granary/internal/format/pullpatch"
	"granary/internal/format/recipe"
)

// Preview may still be on its way.
type Preview struct {
	arrived chan struct{}
	wire    []byte
}

// Previewed is what a Preview says of a commit. The zero value says nothing.
type Previewed struct {
	Files   []hubapi.File            // as FilesWithSHA256 gives them
	Recipes map[string]recipe.Recipe // by SHA-256
	Plans   pullpatch.Unasked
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
	out := Previewed{Files: files, Recipes: map[string]recipe.Recipe{}, Plans: pullpatch.Unasked{Plans: map[string]pullpatch.Plan{}}}
	sizeOf, sizes := map[string]int64{}, make([]int64, len(sent.Files))
	for _, f := range files {
		sizeOf[f.SHA256] = f.Size
	}
	for i, sum := range sent.Files {
		sizes[i] = sizeOf[sum]
		if out.Recipes[sum], sent.Recipes, err = recipe.Parse(sent.Recipes); err != nil {
			return none
		}
	}
	c.passes.keep(sent.Passes)
	answer, _ := pullpatch.ParseAnswer(sent.Plans, sizes) // A failure gives no plans.
	out.Plans.Signers = answer.Signers
	for i, plan := range answer.Plans {
		out.Plans.Plans[sent.Files[i]] = plan
	}
	return out
}
