package api

import (
	"encoding/json"
	"net/http"
	"net/url"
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

// Flag reads a boolean parameter, which clients write as 1, true or True.
func Flag(value string) bool { return value == "1" || strings.EqualFold(value, "true") }

// Time formats a time as every client version can parse it.
func Time(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// BaseURL is the address that the client used, with no trailing slash.
func BaseURL(r *http.Request) string {
	if endpoint := servedAt(r); endpoint != "" {
		return endpoint
	}
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		return "https://" + r.Host + Prefix(r)
	}
	return "http://" + r.Host + Prefix(r)
}

// EscapePath escapes a file's path for a URL, and keeps its slashes.
func EscapePath(p string) string { return strings.ReplaceAll(url.PathEscape(p), "%2F", "/") }
