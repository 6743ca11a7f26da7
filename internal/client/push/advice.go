package push

// This file tells the user why a model was not sent as patches.

import (
	"context"
	"fmt"
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
)

// leastAdvised is how many bytes a push must have sent whole for that to be worth a word.
const leastAdvised = 128 << 10

// advise speaks once, if the push has sent much of a model whole although that had an earlier version.
func (p *Pusher) advise(ctx context.Context) {
	var whole, compressed []*file
	for _, f := range p.pushed {
		if isCompressed, isWhole := p.bases.unmatched.Load(f); isCompressed == true {
			compressed = append(compressed, f)
		} else if isWhole {
			whole = append(whole, f)
		}
	}
	size, sent := sizeOf(patchable(p.pushed)), min(p.Hub.Sent(), sizeOf(whole)+sizeOf(compressed))
	switch {
	case p.Hub.Type != "model" || sent < max(size/4, leastAdvised):
	case !p.bases.hasEarlier.Load():
		if p.hadWeights(ctx, size) {
			p.Say("This push had no base, so it sent no patches. Keep the folder that was pushed last, or use --keep-base or --base.")
		}
	case sizeOf(compressed) > sizeOf(whole):
		p.Say(fmt.Sprintf("No patches were sent for %s, whose bytes are compressed or encrypted. Save without compression to send only what training has changed.", named(compressed)))
	default:
		p.Say(fmt.Sprintf("No patches were sent for %s, whose bytes resemble nothing in the base.", named(whole)))
	}
}

// hadWeights reports whether the branch had large files of a size like the push's, and not only a tokenizer.
func (p *Pusher) hadWeights(ctx context.Context, size int64) bool {
	ctx, cancel := context.WithTimeout(ctx, hubcall.Brief)
	defer cancel()
	before, _ := p.Hub.Files(ctx, p.head) // without the listing there is no advice
	for _, f := range slices.DeleteFunc(before, func(f hubapi.File) bool { return f.Size < leastPatched }) {
		size -= 4 * f.Size
	}
	return size <= 0
}

// named names the largest of some files.
func named(files []*file) string {
	largest := slices.MaxFunc(files, func(a, b *file) int { return int(a.size() - b.size()) })
	if len(files) == 1 {
		return largest.path
	}
	return fmt.Sprintf("%s and %d more", largest.path, len(files)-1)
}
