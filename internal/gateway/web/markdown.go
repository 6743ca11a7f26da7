package web

import (
	"bytes"
	"html/template"
	"io"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"

	"github.com/microcosm-cc/bluemonday"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	renderer "github.com/yuin/goldmark/renderer/html"
	"golang.org/x/net/html"
)

const (
	maxMarkdown           = 256 << 10 // how much of a README is shown
	memoryPerMarkdownByte = 256
	maxExpansion          = 32 // the most bytes of HTML for each byte of Markdown
	maxEscaping           = 6  // the most bytes of HTML for each byte of a link
)

// Cards often hold HTML, so it is let through here and cleaned afterwards.
var markdown = goldmark.New(
	goldmark.WithExtensions(extension.NewTable(extension.WithTableCellAlignMethod(extension.TableCellAlignAttribute)),
		extension.Strikethrough, extension.Linkify, extension.TaskList, extension.Footnote),
	goldmark.WithParserOptions(parser.WithAutoHeadingID()),
	goldmark.WithRendererOptions(renderer.WithUnsafe()),
)

var alignment = regexp.MustCompile(`^(left|center|right)$`)

// render is document.render, once there is memory for it.
func (p *webPage) render(source string, d document) (template.HTML, error) {
	ctx := p.Request.Context()
	if err := memory.Expect(ctx, memoryPerMarkdownByte*int64(len(source))); err != nil {
		return "", err
	}
	out := d.render(source)
	return out, memory.Use(ctx, 3*int64(len(out))) // it is copied into the page's buffer, which doubles as it grows
}

// document says what the links in some Markdown refer to.
type document struct {
	repo    repos.Repo // the one that it is in
	anchors string     // a prefix for its ids, which keeps them distinct if a page has several documents
	// locate, if set, gives the URL for a path in a link, whose view is "blob", or in an image, whose view is "resolve".
	locate func(view, path string) string
}

// maxRootLookups bounds the work of a document's links that start with a slash.
const maxRootLookups = 64

// document describes a file of this revision. A relative path starts at the file's folder. One with a leading
// slash starts at the top of the repository, unless it is a link whose first part is not there. That is a page of the hub.
func (p *webPage) document(name string) document {
	inRoot := map[string]bool{}
	return document{repo: p.Repo, locate: func(view, to string) string {
		if to[0] != '/' {
			return p.Link(view, path.Join("/", path.Dir(name), to)[1:])
		}
		to = path.Clean(to)[1:]
		if view == "resolve" {
			return p.Link(view, to)
		}
		first, _, _ := strings.Cut(to, "/")
		if _, asked := inRoot[first]; !asked && len(inRoot) < maxRootLookups {
			e, _ := p.reader().Stat(p.At, first) // a failure costs only a wrong link
			inRoot[first] = first != "" && e.Kind != trees.NoEntry
		}
		if inRoot[first] {
			return p.Link(view, to)
		}
		return "/" + api.EscapePath(to)
	}}
}

// render turns a user's Markdown into safe HTML. What would take too much time or memory is shown as it was typed.
func (d document) render(source string) template.HTML {
	src, most := []byte(source), 64<<10+maxExpansion*len(source)
	if doc := parseIfAffordable(src); doc != nil && linkBytes(doc) <= most/maxEscaping {
		var out bytes.Buffer
		_ = markdown.Renderer().Render(&out, src, doc) // writing to a Buffer cannot fail
		if fitted, whole := d.fit(cleaner.SanitizeReader(d.spellOutTags(out.Bytes())), most); whole {
			return template.HTML(fitted)
		}
	}
	return template.HTML("<pre>" + template.HTMLEscapeString(source) + "</pre>")
}

var cleaner = func() *bluemonday.Policy {
	p := bluemonday.UGCPolicy()
	p.AllowAttrs("align").Matching(alignment).OnElements("p", "div", "h1", "h2", "h3")
	p.AllowAttrs("name").OnElements("a")
	p.AllowAttrs("type", "checked").OnElements("input") // fit keeps only checkboxes
	return p
}()

// maxNesting is how deep a document's elements may be. Deeper tags are left out.
const maxNesting = 100

var voidElements = []string{"area", "br", "col", "hr", "img", "wbr"}

// fit adapts sanitised HTML to its page. It resolves links, and makes every element end inside the document, so that a
// comment can neither hide nor imitate what follows it. It gives up once the result is longer than most.
func (d document) fit(clean io.Reader, most int) (_ string, whole bool) {
	var out strings.Builder
	var open []string
	closeFrom := func(i int) {
		for ; len(open) > i; open = open[:len(open)-1] {
			out.WriteString("</" + open[len(open)-1] + ">")
		}
	}
	for tokens := html.NewTokenizer(clean); tokens.Next() != html.ErrorToken && out.Len() <= most; {
		t := tokens.Token()
		if t.Type != html.TextToken && (t.Data == "article" || t.Data == "section") {
			// The page wraps each comment in a section and an article, so a comment must not have those elements
			// itself.
			t.Data = "div"
		}
		switch {
		case t.Type == html.TextToken:
			out.WriteString(t.String())
		case t.Type == html.EndTagToken:
			for i, name := range slices.Backward(open) {
				if name == t.Data {
					closeFrom(i)
					break
				}
			}
		case t.Data == "input":
			out.WriteString(checkbox(t.Attr))
		case len(open) < maxNesting:
			for i := range t.Attr {
				d.fitAttribute(&t.Attr[i])
			}
			t.Attr = slices.DeleteFunc(t.Attr, func(a html.Attribute) bool { return a.Key == "src" && a.Val == "" })
			t.Type = html.StartTagToken
			if !slices.Contains(voidElements, t.Data) {
				open = append(open, t.Data)
			}
			out.WriteString(t.String())
		}
	}
	closeFrom(0)
	return out.String(), out.Len() <= most
}

// checkbox gives an item of a task list its box, and turns any other input into nothing.
func checkbox(attributes []html.Attribute) string {
	switch {
	case !slices.Contains(attributes, html.Attribute{Key: "type", Val: "checkbox"}):
		return ""
	case slices.ContainsFunc(attributes, func(a html.Attribute) bool { return a.Key == "checked" }):
		return `<input type="checkbox" disabled checked>`
	}
	return `<input type="checkbox" disabled>`
}

func (d document) fitAttribute(a *html.Attribute) {
	switch {
	case a.Key == "id" || a.Key == "name":
		a.Val = d.anchors + a.Val
	case a.Key == "href" && strings.HasPrefix(a.Val, "#"):
		a.Val = "#" + d.anchors + a.Val[1:]
	case a.Key == "src":
		a.Val = d.image(a.Val)
	case a.Key == "href" && d.locate != nil:
		if u, err := url.Parse(a.Val); err == nil && u.Scheme == "" && u.Host == "" && u.Path != "" {
			a.Val = d.locate("blob", u.Path) + (&url.URL{RawQuery: u.RawQuery, Fragment: u.Fragment}).String()
		}
	}
}
