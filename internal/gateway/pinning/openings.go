package pinning

// This file has the catalog remember what a program that keeps no cookies has opened.
//
// Such a program asks about a file, and then fetches it or its parts from the branch's URL:
//
//	The Rust crate 1.0        a HEAD, then a GET. It stores the bytes under the HEAD's ETag
//	Earlier Rust crates       bytes=0-0, then ranges. They do the same
//	DuckDB, fsspec and others a HEAD, or a first look at one end of the file, then ranges
//	The JavaScript client     paths-info, then bytes=0-0, which leads to the commit's URL. It stores the bytes under the
//	                          hash from paths-info, but uses the second request by itself too
//
// It is known by its token and its User-Agent, and so looks like every other process that has those. Two things keep
// one that opens a new version from vouching for another that is reading the old. It has to wait (settling.go),
// and meanwhile the other's next request is refused. And while a file has just been replaced, its ranges must come from the
// machine that opened it.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/client/hubapi"
	"granary/internal/clock"
	"granary/internal/gateway/api"
)

const (
	// lengthProbe asks for the length of a safetensors header.
	lengthProbe = "bytes=0-7"
	// fetchWithin is how long after the JavaScript client's paths-info its fetch may come. The hub's own waits are shorter.
	fetchWithin = 2 * time.Minute
)

// filesByETag reports whether the request is from a Rust crate, and so follows an opening that the catalog knows.
// Releases before 1.0 always send a range.
func (v *version) filesByETag() bool {
	earlier := strings.Contains(v.Request.UserAgent(), "; hf-hub/") && v.Request.Header.Get("Range") != ""
	return api.IsRust(v.Request) || earlier
}

// reader is the hash by which the catalog knows the caller's program when it reads a path of the URL's revision.
func (p Process) reader(path string, more ...any) catalog.SHA256 {
	return sha256.Sum256(fmt.Appendf(nil, "%d %q %s %q", p.Caller.Token.ID, p.Request.UserAgent(), p.fileKey("", path), fmt.Sprintln(more...)))
}

// readerOn is the reader of this version on one machine, or on any if that is "". What it has opened never changes.
func (v *version) readerOn(machine string) catalog.SHA256 {
	opened := []any{v.Repo.ID, v.e.Seq, v.e.SHA256, v.names().Command, machine}
	if parts, rev := v.pathParts(); parts[rev-1] == "raw" && v.e.Kind == trees.Large {
		opened = append(opened, "pointer") // one who has opened a file's pointer has not opened the file
	}
	return v.reader(v.e.Name, opened...)
}

// machine is the caller's address while the file has just been replaced, and later "", since not every caller keeps one
// address. A caller that lies about it misleads only its own token. The Rust crate needs none, since it opens the file
// before every range.
func (v *version) machine() string {
	if api.IsRust(v.Request) || !isRecent(v.lastChange()) {
		return ""
	}
	host, _, _ := net.SplitHostPort(v.Request.RemoteAddr)
	return cmp.Or(v.Request.Header.Get("X-Forwarded-For"), host)
}

// inAnyOrder is for commands that only note what a client has seen.
func (p Process) inAnyOrder() api.Lookup {
	return api.Lookup{Request: p.Request.WithContext(remote.InAnyOrder(p.Request.Context())), Cluster: p.Cluster}
}

func (v *version) isOpenOn(machine string) bool {
	_, err := api.Stable(v.Lookup, freshness.GetOpening{Reader: v.readerOn(machine)})
	if catalog.CodeOf(err) != freshness.NotOpened {
		v.err = cmp.Or(v.err, err)
	}
	return err == nil
}

// hasOpened reports whether the caller has opened this version. A request for all of it follows its opening at once.
func (v *version) hasOpened(part string) bool {
	if part == "" || part == "bytes=0-" {
		return v.isOpenOn("")
	}
	return v.isOpenOn(v.machine())
}

// open records that the caller has opened this version, unless the URL never meant another and so needs no record.
func (v *version) open() {
	if !v.changedSince(ever) || !v.hasSettled() {
		return
	}
	machines := []string{""}
	if machine := v.machine(); machine != "" {
		machines = append(machines, machine)
	}
	for _, machine := range machines {
		if v.isOpenOn(machine) || v.err != nil {
			continue
		}
		_, err := api.Do(v.inAnyOrder(), freshness.NoteOpening{User: v.Caller.ID, Reader: v.readerOn(machine), Version: v.e.SHA256})
		if err != nil && !v.filesByETag() {
			// This caller may not need the record. If it does, its ranges are refused.
			slog.Warn("an opening was not recorded", "request", api.RequestID(v.W), "err", err)
			return
		}
		v.err = err
	}
}

// mayRead reports whether a caller with no cookies may have a range of a file whose URL has meant another. It must have
// opened this version, or be doing so. A look at the header always counts as that. Any other range at either end of the
// file may also be a later part of a read, and counts only once the old version's readers have had time to finish.
func (v *version) mayRead(part string) bool {
	recent := isRecent(v.lastChange())
	atAnEnd := strings.HasPrefix(part, "bytes=0-") || strings.HasPrefix(part, "bytes=-")
	switch {
	case part == lengthProbe && !v.mayBeBrowsing() || part == safetensorsProbe || atAnEnd && !recent:
		v.open()
		return true
	}
	return v.hasOpened(part)
}

// NoteHead records a HEAD of the file e in the commit at as an opening, if ranges or a GET with no cookies can follow it.
// The Rust crate fetches a large file by Xet, so its GET of one can only follow the HEAD of another version.
func (p Process) NoteHead(at revisions.Commit, e trees.TreeEntry) error {
	v := &version{Process: p, at: at, e: e}
	client, stock := api.Stock(p.Request)
	withHfTransfer := !client.LabelsDownloads && e.Size > hubapi.MaxPlainDownload
	byXet := api.IsRust(p.Request) && e.Kind == trees.Large
	if p.revCanMove() && (stock && withHfTransfer || !stock && !byXet) {
		v.open()
	}
	return v.err
}

// NoteDescribed records that a caller has had the file e described with its last commit, as the JavaScript client does
// before it fetches a file into its cache.
func (p Process) NoteDescribed(e trees.TreeEntry) error {
	if _, stock := api.Stock(p.Request); stock || api.IsRust(p.Request) || !p.revCanMove() {
		return nil
	}
	ctx, cancel := api.LimitWait(p.Request)
	defer cancel()
	for {
		noted, err := api.Do(p.inAnyOrder(), freshness.NoteOpening{User: p.Caller.ID, Reader: p.reader(e.Name), Version: e.SHA256, Fetches: true})
		if noted || err != nil {
			return err
		}
		if clock.Sleep(ctx, freshness.Settling/10) != nil {
			return api.Errorf(http.StatusServiceUnavailable, "%.1024q keeps changing: try again, or ask for a commit id", e.Name)
		}
	}
}

// CheckRedirect is CheckGet for a request that is about to be redirected to the file e in the commit at, where nothing
// will be checked. A SizeProbe is an opening, unless it is the JavaScript client's.
func (p Process) CheckRedirect(at revisions.Commit, e trees.TreeEntry) error {
	switch {
	case p.Request.Header.Get("Range") != SizeProbe:
		return p.CheckGet(at, e)
	case strings.Contains(p.Request.Header.Get("Accept"), "xet-fileinfo"):
		return p.checkFetch(e)
	}
	v := &version{Process: p, at: at, e: e}
	v.open()
	return v.err
}

// checkFetch refuses the JavaScript client's fetch of the file e if it may follow a description of another version.
// A download with no cache sends the same request, and so can be counted in place of a fetch that is still on its way.
// The count is therefore trusted only once every fetch has had its time.
func (p Process) checkFetch(e trees.TreeEntry) error {
	told, err := api.Read(p.Lookup, freshness.GetOpening{Reader: p.reader(e.Name)})
	if catalog.CodeOf(err) == freshness.NotOpened {
		return nil
	}
	age := clock.Now().Sub(told.Time)
	due := told.Due > 0 && age <= fetchWithin
	if err == nil && due {
		_, err = api.Do(p.inAnyOrder(), freshness.NoteFetch{User: p.Caller.ID, Reader: told.Reader, Version: told.Version})
	}
	if err == nil && told.Version != e.SHA256 && (due || age.Abs() < freshness.Settling) {
		return p.changed("download it again")
	}
	return err
}

// SizeProbe is the range with which the JavaScript client, among others, asks for a file's size.
const SizeProbe = "bytes=0-0"
