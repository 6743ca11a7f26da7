package api

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/gateway/memory"
)

// Error is a refusal as the client sees it.
type Error struct {
	Status     int
	Code       string // X-Error-Code, if any
	Message    string
	RetryAfter time.Duration
	Fields     map[string]any // more members of the JSON body
}

func (e *Error) Error() string { return e.Message }

// temporary reports whether the same request may succeed later.
func (e *Error) temporary() bool {
	return e.Status >= 500 && e.Status != http.StatusNotImplemented ||
		e.Status == http.StatusTooManyRequests || e.Status == http.StatusRequestTimeout
}

// Errorf makes an Error with no code.
func Errorf(status int, format string, args ...any) *Error {
	return &Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// Invalid is Errorf for a 400.
func Invalid(format string, args ...any) *Error {
	return Errorf(http.StatusBadRequest, format, args...)
}

// statuses maps the catalog's codes. Any other is a 400.
var statuses = map[catalog.Code]int{
	catalog.NotFound:       http.StatusNotFound,
	repos.RepoNotFound:     http.StatusNotFound,
	trees.RevisionNotFound: http.StatusNotFound,
	trees.EntryNotFound:    http.StatusNotFound,
	committing.StaleParent: http.StatusPreconditionFailed,
	committing.MayBeRepeat: http.StatusPreconditionFailed,
	quotas.OverQuota:       http.StatusRequestEntityTooLarge,
	catalog.Exists:         http.StatusConflict,
	catalog.Forbidden:      http.StatusForbidden,
	accounts.Suspended:     http.StatusForbidden,
	catalog.Expired:        http.StatusServiceUnavailable,
	catalog.Upgrading:      http.StatusServiceUnavailable,
	browsing.Damaged:       http.StatusServiceUnavailable,
	storage.NotDurable:     http.StatusServiceUnavailable,
}

// Explain turns any error into what the client should be told.
func Explain(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	if catalog.CodeOf(err) == accounts.TokenEnded {
		return errBadToken
	}
	if e, ok := errors.AsType[*catalog.Error](err); ok {
		out := &Error{Status: http.StatusBadRequest, Message: e.Message}
		if status, ok := statuses[e.Code]; ok {
			out.Status = status
		}
		if out.Status == http.StatusNotFound && e.Code != catalog.NotFound {
			out.Code = string(e.Code)
		} else if e.Code == quotas.OverQuota {
			out.Code = "StorageLimitReached" // for which the stock client raises StorageLimitError
		}
		return out
	}
	if e, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return Errorf(http.StatusRequestEntityTooLarge, "the request is larger than the limit of %d bytes", e.Limit)
	}
	if errors.Is(err, memory.ErrTooLarge) {
		return Errorf(http.StatusRequestEntityTooLarge, "%v", err)
	}
	if errors.Is(err, remote.ErrUnavailable) {
		// The message leaves out err, which holds addresses, because the caller's token has not been
		// checked.
		return &Error{Status: http.StatusServiceUnavailable, RetryAfter: time.Second,
			Message: "the hub is unavailable, because " + remote.ErrUnavailable.Error() + "; try again"}
	}
	return Errorf(http.StatusServiceUnavailable, "the hub could not finish the request; try again: %v", err)
}

// WriteError answers in the Hub's format. Every refusal of a Hub request must
// come through here, or the stock client may silently use its old copy.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	e, id := Explain(err), RequestID(w)
	if e.Status >= 500 && e.Status != http.StatusNotImplemented && r.Context().Err() == nil {
		slog.Warn("request failed", "request", id, "method", r.Method, "path", Redact(r.URL.Path), "err", Redact(err.Error()))
	}
	e = preventFallback(w, r, e)
	h := w.Header()
	h.Set("X-Error-Message", HeaderText(e.Message))
	if e.Code != "" {
		h.Set("X-Error-Code", e.Code)
	}
	if e.RetryAfter > 0 {
		h.Set("Retry-After", strconv.Itoa(int((e.RetryAfter+time.Second-1)/time.Second)))
	}
	if isRustFileRequest(r) {
		refuseRustFile(w, r, e)
		return
	}
	body := map[string]any{"error": e.Message}
	maps.Copy(body, e.Fields)
	_ = JSON(w, e.Status, body)
}

// HeaderText escapes all but printable ASCII, since a message may quote a user's text.
func HeaderText(s string) string {
	quoted := strconv.QuoteToASCII(s[:min(len(s), 1000)])
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// RequestID returns the response's X-Request-Id, setting it on first use.
func RequestID(w http.ResponseWriter) string {
	id := w.Header().Get("X-Request-Id")
	if id == "" {
		id = rand.Text()
		w.Header().Set("X-Request-Id", id)
	}
	return id
}

// secrets matches what grants access and may be found in a path or an error: a Hub
// token, a signed URL's query, its path, and a word that is longer than any name, as a Xet token is.
var secrets = regexp.MustCompile(`(hf_)[0-9A-Za-z]{30,}|((?:pass|ticket)=|xet/+data/+)[\w-]{32,}|[\w-]{97,}`)

// Redact makes text that came from a client's request fit for a log.
func Redact(text string) string { return secrets.ReplaceAllString(text, "$1$2...") }
