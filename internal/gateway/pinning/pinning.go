// Package pinning keeps a client, above all the stock client huggingface_hub, from mixing two commits in one operation.
//
// A client names a branch and not a commit, and it makes several requests for one download or upload. If the branch
// moves in between, it would join parts of two versions of a file, or send a commit again on top of a newer one, and
// report success. Gateways keep no state about clients, and each request may reach another gateway. So what a process
// has done so far is written into its own cookies, which the client sends back although it never reads them.
//
// Where there are no cookies, the catalog keeps a little under the caller's token.
//
// There are four cases, each explained at the top of its file:
//   - hf_hub_download sends a HEAD and then GETs (downloads.go).
//   - Any caller reads ranges (partialreads.go). HfFileSystem lists their folder first (listings.go).
//   - A copy looks its files up before it fetches and commits them (sources.go and equalcopies.go).
//   - An upload whose answer was lost is sent again (uploads.go).
//
// Cookies decide only whether a request is refused or recognised as a repeat. They never give access, and never choose
// which commit is served.
package pinning

import (
	"net/http"

	"granary/internal/catalog/repos"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
)

// Process is the client process that sent one request, as far as its cookies describe it. Its methods read the
// request's cookies and set new ones on the answer. The request's pattern must name the repository in {owner} and
// {name}, and may have {rev} and {path}.
type Process struct {
	api.Lookup
	W      http.ResponseWriter
	Caller api.Caller
	Repo   repos.Repo
}

func (p Process) rev() string { return p.Request.PathValue("rev") }

// revCanMove reports whether the URL names a branch, a tag or a pull request, and not a commit.
func (p Process) revCanMove() bool { return !gitobj.IsOid(p.rev()) }

// lastCommand is the number of the catalog's last command when the request was authenticated.
func (p Process) lastCommand() uint64 {
	seen, _ := p.Cluster.Versions(p.Request.Context()) // authentication left the answer in the context, so this cannot fail
	return seen.LastCommand
}
