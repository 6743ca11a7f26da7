package hubcall

import (
	"cmp"
	"net/url"
	"strings"
	"sync"

	"granary/internal/format/recipe"
)

const (
	// passesKept is how many passes are kept at least. It is enough for a few revisions of the largest checkpoints.
	passesKept = 16 << 10
	// passesShown keeps a URL within what proxies accept.
	passesShown = 256
)

// passes keeps the newest pass for each file: see recipe.PassesHeader. The zero value is ready.
type passes struct {
	mu           sync.Mutex
	newer, older map[string]string // by recipe.PassPrefix
}

func (p *passes) keep(given string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.newer == nil || len(p.newer) >= passesKept {
		p.newer, p.older = map[string]string{}, p.newer
	}
	for pass := range strings.SplitSeq(given, ",") {
		p.newer[recipe.PassPrefix(pass)] = url.QueryEscape(pass)
	}
}

// query returns a further parameter for a URL, with the passes for the files that have one.
func (p *passes) query(files ...string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	var shown []string
	for _, file := range files {
		if pass := cmp.Or(p.newer[recipe.PassPrefix(file)], p.older[recipe.PassPrefix(file)]); pass != "" && len(shown) < passesShown {
			shown = append(shown, pass)
		}
	}
	if len(shown) == 0 {
		return ""
	}
	return "&" + recipe.PassesParameter + "=" + strings.Join(shown, ",")
}
