package pinning

// This file asks a client to send its commit again, to show that it still waits. committing/repeats.go decides when.

import (
	"net/http"
	"net/url"
	"strconv"

	"granary/internal/catalog/repos/committing"
	"granary/internal/gateway/api"
)

const (
	// seenParameter carries a committing.Committed's Confirm in the URL to which the client is sent back. Each time adds one.
	seenParameter = "seen"
	// maxResends keeps within the 20 redirects that the stock client follows. The Rust client gives up by itself after 10.
	maxResends = 18
)

var errOvertaken = api.Errorf(http.StatusPreconditionFailed, "newer commits of yours kept changing these files while this one was on its way, "+
	"so it was not made: stop the other upload, and run this one again")

// AskAgain answers a commit with a redirect to itself, which only a client that still waits will follow. seen is the
// command that the client then shows to have run before its request. It refuses a commit that has been sent too often.
func (p Process) AskAgain(seen uint64) error { return p.redirect(p.Request.URL.Query(), seen) }

func (p Process) redirect(query url.Values, seen uint64) error {
	if len(query[seenParameter]) >= maxResends {
		return errOvertaken
	}
	query.Add(seenParameter, strconv.FormatUint(seen, 10))
	p.W.Header().Set("Location", "?"+query.Encode()) // relative, so that it holds behind any proxy
	p.W.WriteHeader(http.StatusTemporaryRedirect)
	return nil
}

// describeTry fills in what AskAgain has put in the request's URL.
func (p Process) describeTry(sender *committing.Sender) {
	for _, value := range p.Request.URL.Query()[seenParameter] {
		seen, err := strconv.ParseUint(value, 10, 64)
		if err != nil {
			continue
		}
		if !sender.Confirmed {
			sender.FirstAsked = seen
		}
		sender.Seen, sender.Confirmed = seen, true
	}
}
