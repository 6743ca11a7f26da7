package hub

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
)

// Limits of a commit's body.
const (
	maxRegular    = 16 << 20 // one file sent inside it
	maxCommitLine = maxRegular/3*4 + 64<<10
	maxCommitBody = 2 << 30
	storeEvery    = 16 << 20 // bytes of files that are passed on together
)

// commitBody turns the lines of a commit into a command. Only tiny files stay in
// the command; the others go to store as they arrive, so memory stays bounded.
type commitBody struct {
	cmd   catalog.MakeCommit
	kind  catalog.RepoType
	store func(contents [][]byte) ([]catalog.FileInfo, error)

	inline       int
	waiting      [][]byte // for store
	waitingFor   []int    // the index of each one's change
	waitingBytes int
}

type commitLine struct {
	Key   string
	Value struct {
		Summary, Description, ParentCommit string
		Path, Algo, Oid, Encoding          string
		Content                            *string
		Size                               *int64
	}
}

var parentPattern = regexp.MustCompile(`^([0-9a-fA-F]{5,40})?$`)

func (b *commitBody) read(body io.Reader) error {
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, 64<<10), maxCommitLine)
	headed := false
	for lines.Scan() {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		var line commitLine
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
			return api.BadBody(errors.Join(lines.Err(), err))
		}
		switch v := line.Value; {
		case headed == (line.Key == "header"):
			return invalid("a commit must start with its one header line")
		case headed:
			if err := b.change(line); err != nil {
				return err
			}
		case !parentPattern.MatchString(v.ParentCommit):
			return invalid("parentCommit must be 5 to 40 hexadecimal digits")
		case len(v.Summary)+len(v.Description) > catalog.MaxMessage:
			return invalid("a commit's message can have at most %d bytes", catalog.MaxMessage)
		default:
			headed, b.cmd.Summary, b.cmd.Description, b.cmd.Parent = true, v.Summary, v.Description, v.ParentCommit
		}
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return errRegularSize
	case err != nil:
		return api.BadBody(err)
	case !headed:
		return invalid("a commit must start with its one header line")
	}
	return b.flush()
}

var errRegularSize = api.Errorf(http.StatusRequestEntityTooLarge, "a file inside a commit can have at most %d bytes: upload it by Xet or LFS", maxRegular)

func (b *commitBody) change(line commitLine) (err error) {
	if len(b.cmd.Changes) == catalog.MaxChanges {
		return api.Errorf(http.StatusRequestEntityTooLarge, "a commit can change at most %d paths: use `hf upload-large-folder`", catalog.MaxChanges)
	}
	v := line.Value
	c, path := catalog.Change{Path: v.Path}, v.Path
	switch line.Key {
	case "deletedFile", "deletedFolder":
		path = strings.TrimSuffix(path, "/")
		if line.Key == "deletedFolder" {
			c.Path = path + "/"
		}
	case "lfsFile":
		if v.Algo != "" && v.Algo != "sha256" {
			return invalid("%.1024q: a large file must be named by its sha256", path)
		}
		if c.Kind, c.Size = catalog.Large, -1; v.Size != nil {
			if c.Size = *v.Size; c.Size < 0 {
				return invalid("%.1024q has a negative size", path)
			}
		}
		if c.SHA256, err = parseSHA256(v.Oid); path == catalog.CardPath {
			b.cmd.Card, b.cmd.CardData = catalog.Card{}, nil
		}
	case "file":
		if v.Content == nil {
			return invalid("%.1024q has no content", path)
		}
		err = b.regular(&c, *v.Content, v.Encoding)
	default:
		return invalid("a commit has no line of kind %.40q", line.Key)
	}
	if err == nil {
		err = catalog.CheckPath(path)
	}
	if b.cmd.Changes = append(b.cmd.Changes, c); err == nil && b.waitingBytes >= storeEvery {
		err = b.flush()
	}
	return err
}

func (b *commitBody) regular(c *catalog.Change, text, encoding string) (err error) {
	var content []byte
	switch encoding {
	case "base64":
		if content, err = base64.StdEncoding.DecodeString(text); err != nil {
			return invalid("the content of %.1024q is not base64: %v", c.Path, err)
		}
	case "", "utf-8":
		content = []byte(text)
	default:
		return invalid("unknown encoding %.40q", encoding)
	}
	if len(content) > maxRegular {
		return errRegularSize
	}
	if c.Path == catalog.CardPath {
		// Clients have had the card validated. One that is wrong anyway is kept, but says nothing.
		b.cmd.Card, b.cmd.CardData, _ = parseCard(string(content), b.kind)
	}
	if len(content) <= catalog.MaxInline && b.inline+len(content) <= catalog.MaxInlineSum {
		b.inline += len(content)
		c.Kind, c.Content = catalog.Inline, content
		return nil
	}
	c.Kind, c.Oid = catalog.Stored, catalog.BlobOid(content)
	b.waiting, b.waitingFor = append(b.waiting, content), append(b.waitingFor, len(b.cmd.Changes))
	b.waitingBytes += len(content)
	return nil
}

func (b *commitBody) flush() error {
	if len(b.waiting) == 0 {
		return nil
	}
	infos, err := b.store(b.waiting)
	for i, info := range infos {
		b.cmd.Changes[b.waitingFor[i]].SHA256 = info.SHA256
	}
	b.waiting, b.waitingFor, b.waitingBytes = nil, nil, 0
	return err
}

func parseSHA256(s string) (sum catalog.SHA256, _ error) {
	if raw, err := hex.DecodeString(s); err == nil && len(raw) == len(sum) {
		return catalog.SHA256(raw), nil
	}
	return sum, invalid("%.80q is not a SHA-256", s)
}
