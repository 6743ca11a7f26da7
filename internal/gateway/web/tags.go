package web

import (
	"bytes"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// shownElements are those that the cleaner lets through, apart from input: only a checkbox is shown.
var shownElements = strings.Fields(`a abbr acronym area article aside b bdi bdo blockquote br caption cite code col colgroup dd del details dfn div dl dt
	em figcaption figure h1 h2 h3 h4 h5 h6 hgroup hr i img ins li map mark meter ol p pre progress q rp rt ruby s samp section small span strike
	strong sub summary sup table tbody td tfoot th thead time tr tt u ul var wbr`)

// swallowingElements take all that follows them, up to their end tag, out of the page or out of the markup.
var swallowingElements = strings.Fields("frame frameset iframe noembed noframes noscript object plaintext script style textarea title xmp")

// stylingElements only style their text. People often leave one open, or end it with a second opening tag.
var stylingElements = []atom.Atom{atom.Big, atom.Center, atom.Font, atom.Nobr}

// cannotBeMarkup reports whether an opening tag is a word whatever else holds: it would swallow the rest of the text, or it is
// a link or an image with words in place of an address, such as <a person>.
func cannotBeMarkup(name []byte, hasWords, closed bool) bool {
	if string(name) == "a" || string(name) == "img" {
		return hasWords
	}
	return !closed && slices.Contains(swallowingElements, string(name))
}

// isWord reports whether a tag is to be shown as it was typed. People write words such as <unk> in angle brackets, which the
// cleaner would drop, and for some all that follows. In a file, a tag that HTML knows is taken to be markup for another site,
// unless it stands alone, with no end tag of its own and no attribute that has a value. So is any tag in a drawing or a
// formula, which have names of their own.
func (d document) isWord(name []byte, inDrawing, alone bool) bool {
	if string(name) == "input" {
		return alone
	}
	isComment := d.locate == nil
	return !slices.Contains(shownElements, string(name)) && (isComment || !inDrawing && (alone || atom.Lookup(name) == 0))
}

var endTag = regexp.MustCompile(`</[^\s/<>]+`)

// closedIn returns the known names that have an end tag in some HTML.
func closedIn(text []byte) map[atom.Atom]bool {
	closed := map[atom.Atom]bool{}
	for at := endTag.FindIndex(text); at != nil; at = endTag.FindIndex(text) {
		closed[atom.Lookup(bytes.ToLower(text[at[0]+2:at[1]]))], text = true, text[at[1]:]
	}
	return closed
}

// leftOpen returns, by name and in order, the offsets of the opening tags for which no end tag is left. Each end tag belongs
// to the nearest opening tag before it that has none yet.
func leftOpen(text []byte) map[atom.Atom][]int {
	open, offset := map[atom.Atom][]int{}, -1
	for part := range bytes.SplitSeq(text, []byte("<")) {
		tag, _, _ := bytes.Cut(part, []byte(">"))
		name, ends := bytes.CutPrefix(tag, []byte("/"))
		if i := bytes.IndexAny(name, " \t\n\f\r/"); i >= 0 {
			name = name[:i]
		}
		switch element := atom.Lookup(bytes.ToLower(name)); {
		case element == 0 || offset < 0:
		case ends:
			open[element] = open[element][:max(len(open[element])-1, 0)]
		case !bytes.HasSuffix(tag, []byte("/")):
			open[element] = append(open[element], offset)
		}
		offset += len(part) + 1
	}
	return open
}

// spellOutTags escapes the tags in HTML that are words.
func (d document) spellOutTags(in []byte) io.Reader {
	var out bytes.Buffer
	hasEnd, open, offset := closedIn(in), leftOpen(in), 0
	drawings := 0 // how many svg and math elements are open
	for tokens := html.NewTokenizer(bytes.NewReader(in)); ; {
		kind := tokens.Next()
		raw := string(tokens.Raw()) // TagName changes its case
		name, hasAttributes := tokens.TagName()
		element := atom.Lookup(name)
		opens, hasValue := kind == html.StartTagToken || kind == html.SelfClosingTagToken, strings.Contains(raw, "=")
		_, unpaired := slices.BinarySearch(open[element], offset)
		closed := hasEnd[element] && (hasValue || !unpaired)
		offset += len(raw)
		alone := kind == html.StartTagToken && !hasValue && (!hasEnd[element] || unpaired && !slices.Contains(stylingElements, element))
		if opens && cannotBeMarkup(name, hasAttributes && !hasValue, closed) || name != nil && d.isWord(name, drawings > 0, alone) {
			raw = html.EscapeString(raw)
			tokens.NextIsNotRawText()
		} else if element == atom.Svg || element == atom.Math {
			if kind == html.StartTagToken {
				drawings++
			} else if kind == html.EndTagToken && drawings > 0 {
				drawings--
			}
		}
		out.WriteString(raw)
		if kind == html.ErrorToken {
			return &out
		}
	}
}
