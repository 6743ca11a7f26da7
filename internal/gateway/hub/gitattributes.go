package hub

import (
	"context"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/memory"
)

// maxRules is how many rules of one file a request matches paths against.
const maxRules = 10_000

func compileRules(ctx context.Context, rules []gitrules.Rule) (*gitrules.Set, error) {
	return gitrules.Compile(rules), memory.Use(ctx, gitrules.Memory(rules))
}

// matches reports whether the last rule for the file or folder is not negated. It fails only if ctx ends.
func matches(ctx context.Context, rules *gitrules.Set, path string, folder bool) (bool, error) {
	verdict, err := rules.Match(path, folder, func(int) error { return ctx.Err() })
	return verdict == gitrules.Matched, err
}

// readRulesWithin bounds the wait for a .gitattributes that is not kept in the catalog.
const readRulesWithin = 3 * time.Second

// readAttributes reads the start of a .gitattributes. A push must not depend on the hosts, nor on a file that it may be meant to replace.
func (c *call) readAttributes(e trees.TreeEntry) (text string, ok bool) {
	contents := c.contents()
	if e.Kind != trees.Inline {
		ctx, cancel := context.WithTimeout(c.Request.Context(), readRulesWithin)
		defer cancel()
		contents.Request = c.Request.WithContext(ctx)
	}
	text, err := contents.Start(e, gitrules.MaxFile)
	return text, err == nil
}

// lfsRulesAt reads a revision's rules. The default rules apply if .gitattributes is absent or cannot be read, and rules past the limits are left out.
func (c *call) lfsRulesAt(at revisions.Commit) (*gitrules.Set, error) {
	e, err := c.contents().Stat(at, trees.AttributesPath)
	if err != nil || !e.IsFile() {
		return gitrules.DefaultRules, err
	}
	text, ok := c.readAttributes(e)
	if !ok || text == gitrules.Defaults {
		return gitrules.DefaultRules, nil
	} else if e.Size > gitrules.MaxFile {
		text = text[:strings.LastIndexByte(text, '\n')+1]
	}
	rules := gitrules.LFSRules(text)
	return compileRules(c.Request.Context(), rules[:min(len(rules), maxRules)])
}

// addsRules reports whether the call's commit is to name its large files in .gitattributes. An import asks for the files as they are.
func (c *call) addsRules() bool { return c.Cluster.Version() >= catalog.V2 && !c.flag("verbatim") }

// storedAttributes is for MakeCommit.StoredAttributes. If the file cannot be read now, a later commit adds the rules.
func (c *call) storedAttributes(head revisions.Commit) []byte {
	if head.Covered {
		return nil
	}
	if e, err := c.contents().Stat(head, trees.AttributesPath); err == nil && e.Kind == trees.Stored && e.Size <= gitrules.MaxFile {
		if text, ok := c.readAttributes(e); ok {
			return []byte(text)
		}
	}
	return nil
}
