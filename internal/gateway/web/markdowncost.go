package web

// This file keeps a small text from taking much time or memory to parse. The work on blocks, such as lists and quotes, is
// counted as it is done. The parser offers no way to count the work within a paragraph, so that is estimated beforehand.

import (
	"bytes"
	"regexp"

	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
)

// parseIfAffordable returns nil for a text that would cost far more than its length suggests.
func parseIfAffordable(source []byte) (doc ast.Node) {
	if paragraphCost(source) > 1e7+1000*len(source) {
		return nil
	}
	defer func() {
		if reason := recover(); reason != nil && reason != (tooCostly{}) {
			panic(reason)
		}
	}()
	meter := &blockMeter{Reader: text.NewReader(source), state: parser.NewContext(), looksLeft: 50_000 + 2*len(source)}
	return markdown.Parser().Parse(meter, parser.WithContext(meter.state))
}

// blockMeter stops the parser once blocks are nested too deeply, or it has looked at lines too often. The parser looks at
// a line once for each block that is open, and keeps a record of each look. An empty line closes no list, so its one
// byte can cost any number of records.
type blockMeter struct {
	text.Reader
	state     parser.Context
	looksLeft int
}

// tooCostly is the panic with which blockMeter stops the parser, which has no way to fail.
type tooCostly struct{}

func (m *blockMeter) PeekLine() ([]byte, text.Segment) {
	m.looksLeft--
	if m.looksLeft < 0 || len(m.state.OpenedBlocks()) > maxNesting {
		panic(tooCostly{})
	}
	return m.Reader.PeekLine()
}

var (
	pairedDelimiter  = regexp.MustCompile(`[*_~\[]`)
	openingDelimiter = regexp.MustCompile("\\]\\(|<[!?]|`+")
	bareLink         = regexp.MustCompile(`www\.|://`)
)

// paragraphCost estimates the nanoseconds that parsing paragraphs and tables takes. Within a paragraph, the time is quadratic in
// the delimiters that must be paired and in those for which the parser searches an end. Within a line it is quadratic in
// bare links, and in the whole text in footnotes. 256 KB of those would take a minute. Each row of a table gets as many cells as
// its header, and a cell is charged like a byte of text, since it takes as much memory.
func paragraphCost(source []byte) int {
	var paired, searching, widest int
	footnotes := bytes.Count(source, []byte("[^"))
	cost := 20 * footnotes * footnotes
	for line := range bytes.Lines(source) {
		if len(bytes.Trim(line, " \t\r\n")) == 0 {
			paired, searching, widest = 0, 0, 0
		}
		delimiters, links := len(pairedDelimiter.FindAllIndex(line, -1)), len(bareLink.FindAllIndex(line, -1))
		paired += delimiters
		if mayEndTableHeader(line) {
			widest = max(widest, bytes.Count(line, []byte("|")))
		}
		searching += len(openingDelimiter.FindAllIndex(line, -1))
		cost += delimiters*paired + searching*len(line)/2 + links*len(line) + 1000*widest
	}
	return cost
}

// mayEndTableHeader reports whether a line has nothing but what the row of dashes under a table's header can have, also in a quote.
func mayEndTableHeader(line []byte) bool { return len(bytes.Trim(line, "-:|> \t\r\n\v\f")) == 0 }

// linkBytes adds up the destinations and titles of a document's links. That can be far more than the document's length,
// since many links can refer to one long definition.
func linkBytes(doc ast.Node) (n int) {
	_ = ast.Walk(doc, func(node ast.Node, entering bool) (ast.WalkStatus, error) {
		if link, ok := node.(*ast.Link); ok && entering {
			n += len(link.Destination) + len(link.Title)
		} else if image, ok := node.(*ast.Image); ok && entering {
			n += len(image.Destination) + len(image.Title)
		}
		return ast.WalkContinue, nil
	})
	return n
}
