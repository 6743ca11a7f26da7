package web

import (
	"bytes"
	"io"
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// shownElements are those that the cleaner lets through.
var shownElements = strings.Fields(`a abbr acronym area article aside b bdi bdo blockquote br caption cite code col colgroup dd del details dfn div dl dt
	em figcaption figure h1 h2 h3 h4 h5 h6 hgroup hr i img input ins li map mark meter ol p pre progress q rp rt ruby s samp section small span strike
	strong sub summary sup table tbody td tfoot th thead time tr tt u ul var wbr`)

// isWord reports whether a tag is to be shown as it was typed. People write words such as <unk> in angle brackets, which the
// cleaner would drop, and for some all that follows. In a file, a tag that HTML knows is taken to be markup for another site.
// So is any tag in a drawing or a formula, which have names of their own.
func (d document) isWord(name []byte, inDrawing bool) bool {
	isComment := d.locate == nil
	return !slices.Contains(shownElements, string(name)) && (isComment || !inDrawing && atom.Lookup(name) == 0)
}

// spellOutTags escapes the tags in HTML that are words.
func (d document) spellOutTags(in io.Reader) io.Reader {
	var out bytes.Buffer
	drawings := 0 // how many svg and math elements are open
	for tokens := html.NewTokenizer(in); ; {
		kind := tokens.Next()
		raw := string(tokens.Raw()) // TagName changes its case
		name, _ := tokens.TagName()
		if element := atom.Lookup(name); element == atom.Svg || element == atom.Math {
			if kind == html.StartTagToken {
				drawings++
			} else if kind == html.EndTagToken && drawings > 0 {
				drawings--
			}
		}
		if name != nil && d.isWord(name, drawings > 0) {
			raw = html.EscapeString(raw)
			tokens.NextIsNotRawText()
		}
		out.WriteString(raw)
		if kind == html.ErrorToken {
			return &out
		}
	}
}
