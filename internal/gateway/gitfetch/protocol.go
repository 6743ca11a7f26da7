// Package gitfetch answers git's clone and fetch over HTTP, in version 0 of its protocol, which every client speaks.
//
// The hub stores no git objects. It computed their ids at each commit, and makes the objects again from
// the catalog while it sends them, with no deltas. A large file is sent as its LFS pointer.
//
// Each request stands alone: it says what the client wants, how much history, and what it has. The
// answer says which of those commits the hub knows too, and the last answer ends with a pack.
package gitfetch

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/format/pktline"
	"github.com/go-git/go-git/v5/plumbing/protocol/packp"
	"github.com/go-git/go-git/v5/plumbing/protocol/packp/capability"
	"github.com/go-git/go-git/v5/plumbing/protocol/packp/sideband"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
	"granary/internal/must"
)

// Service is git's name for what this package serves.
const Service = "git-upload-pack"

// Repo is one repository, as a caller who may read it sees it. Its methods are called side by side.
type Repo interface {
	// Resolve finds the commit of a branch or tag.
	Resolve(rev string) (revisions.Commit, error)
	// History lists a commit and some of its ancestors, newest first.
	History(from gitobj.Oid) ([]revisions.Commit, error)
	// HasHad reports whether the repository has a commit, or once had it.
	HasHad(id gitobj.Oid) (bool, error)
	// List lists one page of a folder's own entries, from the cursor after on.
	List(root trees.PageID, folder, after string) (browsing.Listing, error)
	// Stat finds a path in a tree. The entry's kind is NoEntry if there is none.
	Stat(root trees.PageID, path string) (trees.TreeEntry, error)
	// Send writes a file's content.
	Send(w io.Writer, file trees.TreeEntry) error
}

// Advertise lists the refs, and what the hub can do.
func Advertise(w io.Writer, refs []revisions.Ref) error {
	out := packp.NewAdvRefs()
	out.Prefix = [][]byte{[]byte("# service=" + Service), pktline.Flush}
	for _, able := range []capability.Capability{
		capability.MultiACKDetailed, capability.Sideband64k, capability.AllowTipSHA1InWant, capability.AllowReachableSHA1InWant,
		capability.Shallow, capability.DeepenSince, capability.DeepenNot, capability.DeepenRelative,
		capability.NoProgress, // without it, git ignores --quiet
	} {
		must.Do(out.Capabilities.Add(able))
	}
	must.Do(out.Capabilities.Add(capability.SymRef, "HEAD:"+refname.MainRef))
	for _, ref := range refs {
		out.References[ref.Name] = plumbing.Hash(ref.Commit)
		if ref.Name == refname.MainRef {
			out.Head = new(plumbing.Hash(ref.Commit))
		}
	}
	return out.Encode(w)
}

// request is one of the HTTP requests that make up a fetch.
type request struct {
	*packp.UploadRequest
	haves []gitobj.Oid
	more  bool // the client will go on to say what else it has
	done  bool // it asks for the pack

	unchecked bool // it has UncheckedHeader
}

func readRequest(body io.Reader) (request, error) {
	req := request{UploadRequest: packp.NewUploadRequest()}
	if err := req.Decode(body); err != nil {
		return req, api.BadBody(err)
	}
	lines := pktline.NewScanner(body)
	for !req.more && !req.done && lines.Scan() {
		switch word, id, _ := strings.Cut(strings.TrimSuffix(string(lines.Bytes()), "\n"), " "); {
		case word == "":
			req.more = true
		case word == "done":
			req.done = true
		case word == "have" && plumbing.IsHash(id):
			req.haves = append(req.haves, gitobj.Oid(plumbing.NewHash(id)))
		default:
			return req, api.Invalid("git's request has the unexpected line %.100q", lines.Bytes())
		}
	}
	if err := lines.Err(); err != nil {
		return req, api.BadBody(err)
	}
	return req, nil
}

// Answer serves one request. It tells the client of a failure in git's own way, and returns it for the log.
// unchecked says that the request has UncheckedHeader.
func Answer(ctx context.Context, w io.Writer, body io.Reader, repo Repo, unchecked bool) error {
	var reply bytes.Buffer
	req, err := readRequest(body)
	req.unchecked = unchecked
	var p *pack
	if err == nil {
		p, err = negotiate(ctx, &reply, req, repo)
	}
	if err != nil {
		return errors.Join(err, pktline.NewEncoder(w).Encodef("ERR %s\n", api.Explain(err).Message))
	}
	if _, err := reply.WriteTo(w); err != nil || p == nil {
		return err
	}
	if !req.Capabilities.Supports(capability.Sideband64k) {
		return writeBuffered(w, p)
	}
	bands := sideband.NewMuxer(sideband.Sideband64k, w)
	if err := writeBuffered(packBand{bands}, p); err != nil {
		_, _ = bands.WriteChannel(sideband.ErrorMessage, []byte(api.Explain(err).Message+"\n")) // the client may have left
		return err
	}
	return pktline.NewEncoder(w).Flush()
}

// packBand cuts writes to fit a packet. The Muxer's own cuts are four bytes too long, and fail.
type packBand struct{ *sideband.Muxer }

func (b packBand) Write(p []byte) (written int, _ error) {
	for data := range slices.Chunk(p, pktline.MaxPayloadSize-1) {
		n, err := b.Muxer.Write(data)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func writeBuffered(w io.Writer, p *pack) error {
	out := bufio.NewWriterSize(w, 32<<10)
	if err := p.write(out); err != nil {
		return err
	}
	return out.Flush()
}

// negotiate writes what comes before the pack, and returns the pack if the client has asked for it.
func negotiate(ctx context.Context, reply *bytes.Buffer, req request, repo Repo) (*pack, error) {
	h := newHistory(ctx, repo)
	common, err := h.known(req.haves)
	if err != nil {
		return nil, err
	}
	var chosen choice
	if req.done || !req.Depth.IsZero() {
		if chosen, err = h.choose(req.UploadRequest, common); err != nil {
			return nil, err
		}
	}
	if !req.Depth.IsZero() {
		must.Do(chosen.ends.Encode(reply))
	}
	lines, detailed := pktline.NewEncoder(reply), req.Capabilities.Supports(capability.MultiACKDetailed)
	for _, c := range common {
		if detailed {
			must.Do(lines.Encodef("ACK %s common\n", c.ID))
		}
	}
	switch {
	case len(common) > 0 && (req.done || !detailed):
		must.Do(lines.Encodef("ACK %s\n", common[len(common)-1].ID))
	case req.done || req.more:
		must.Do(lines.EncodeString("NAK\n"))
	}
	if !req.done {
		return nil, nil
	}
	if !req.unchecked {
		if err := checkSent(ctx, repo, chosen.send, req.Wants); err != nil {
			return nil, err
		}
	}
	return newPack(ctx, repo, chosen)
}
