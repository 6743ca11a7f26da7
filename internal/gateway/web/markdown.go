package web

import (
	"bytes"
	"html/template"
	"net/url"
	"path"
	"regexp"
	"strings"

	"github.com/microcosm-cc/bluemonday"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/renderer/html"
	"github.com/yuin/goldmark/text"
)

// maxMarkdown is how much of a README is shown.
const maxMarkdown = 256 << 10

// Cards often hold HTML, so it is let through here and cleaned afterwards.
var markdown = goldmark.New(
	goldmark.WithExtensions(extension.NewTable(extension.WithTableCellAlignMethod(extension.TableCellAlignAttribute)),
		extension.Strikethrough, extension.Linkify),
	goldmark.WithParserOptions(parser.WithAutoHeadingID()),
	goldmark.WithRendererOptions(html.WithUnsafe()),
)

var alignment = regexp.MustCompile(`^(left|center|right)$`)

var (
	pairedMarks   = regexp.MustCompile(`[*_~\[]`)
	searchingMark = regexp.MustCompile("\\]\\(|<[!?]|`+")
	nesting       = regexp.MustCompile(`^[>\s*+\d.)-]*`)
)

// affordable reports whether parsing will take time in proportion to the length. Within a
// paragraph the parser's time is quadratic in the marks that must be paired, in nested quotes and
// in a table's missing cells. 256 KB of those takes a minute.
func affordable(source string) bool {
	var cost, paired, searching, widest int
	for line := range strings.Lines(source) {
		if strings.Trim(line, " \t\r\n") == "" {
			paired, searching, widest = 0, 0, 0
		}
		marks, depth := len(pairedMarks.FindAllStringIndex(line, -1)), len(nesting.FindString(line))
		paired, widest = paired+marks, max(widest, strings.Count(line, "|"))
		searching += len(searchingMark.FindAllStringIndex(line, -1))
		cost += marks*paired + searching*len(line)/2 + depth*depth + 200*widest
	}
	return cost <= 1e7+1000*len(source)
}

// render turns a user's Markdown into safe HTML. link, if set, gives the URL of a
// repository's file in a view such as "blob" or "resolve".
func render(source string, link func(view, path string) string) template.HTML {
	if !affordable(source) {
		return template.HTML("<pre>" + template.HTMLEscapeString(source) + "</pre>")
	}
	local := func(view string, u *url.URL) {
		if link != nil && u.Scheme == "" && u.Host == "" && u.Path != "" && u.Path[0] != '/' {
			to, _ := url.Parse(link(view, path.Clean("/" + u.Path)[1:]))
			u.Path, u.RawPath = to.Path, to.RawPath
		}
	}
	src := []byte(source)
	doc := markdown.Parser().Parse(text.NewReader(src))
	_ = ast.Walk(doc, func(n ast.Node, entering bool) (ast.WalkStatus, error) {
		if a, ok := n.(*ast.Link); ok && entering {
			if u, err := url.Parse(string(a.Destination)); err == nil {
				local("blob", u)
				a.Destination = []byte(u.String())
			}
		}
		return ast.WalkContinue, nil
	})
	var out bytes.Buffer
	_ = markdown.Renderer().Render(&out, src, doc) // a Buffer takes everything

	clean := bluemonday.UGCPolicy()
	clean.AllowAttrs("align").Matching(alignment).OnElements("p", "div", "h1", "h2", "h3")
	clean.RewriteSrc(func(u *url.URL) { local("resolve", u) })
	return template.HTML(clean.SanitizeReader(&out).String())
}
