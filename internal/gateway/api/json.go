package api

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// JSON sends v with its length.
func JSON(w http.ResponseWriter, status int, v any) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	if w.Header().Get("Content-Type") == "" {
		w.Header().Set("Content-Type", "application/json")
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	w.Write(body)
	return nil
}

// ReadJSON decodes a body of at most limit bytes. An empty body leaves v as it is.
func ReadJSON(w http.ResponseWriter, r *http.Request, limit int64, v any) error {
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, limit)).Decode(v)
	if err == nil || errors.Is(err, io.EOF) {
		return nil
	}
	return BadBody(err)
}

// BadBody is the refusal of a body that could not be read or parsed.
func BadBody(err error) error {
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return err
	}
	return Errorf(http.StatusBadRequest, "malformed request body: %v", err)
}

// Flag reads a boolean parameter in any spelling that clients use.
func Flag(value string) bool { return value == "1" || strings.EqualFold(value, "true") }

// Time formats a time as every client version can parse it.
func Time(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// BaseURL is the address that the client used, with no trailing slash.
func BaseURL(r *http.Request) string {
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		return "https://" + r.Host
	}
	return "http://" + r.Host
}
