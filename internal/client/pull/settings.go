package pull

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"granary/internal/client/hubcall"
)

// FromEnvironment finds the hub, the token and the cache as the stock client does.
func FromEnvironment(repoType, repo string) (hub *hubcall.Client, cacheDir string, _ error) {
	endpoint := strings.TrimRight(os.Getenv("HF_ENDPOINT"), "/")
	if u, err := url.Parse(endpoint); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, "", errors.New("set HF_ENDPOINT to the hub's address, such as https://hub.example.com")
	}
	pool, err := hubcall.NewHTTP(os.Getenv("SSL_CERT_FILE"))
	if err != nil {
		return nil, "", fmt.Errorf("SSL_CERT_FILE: %w", err)
	}
	home := pathFrom(filepath.Join(pathFrom("~/.cache", "XDG_CACHE_HOME"), "huggingface"), "HF_HOME")
	hub = &hubcall.Client{Endpoint: endpoint, Type: repoType, Repo: repo, HTTP: pool, Token: token(pathFrom(filepath.Join(home, "token"), "HF_TOKEN_PATH"))}
	return hub, pathFrom(filepath.Join(home, "hub"), "HF_HUB_CACHE", "HUGGINGFACE_HUB_CACHE"), nil
}

// pathFrom returns the first of the variables that is set, or else fallback. It expands ~ and the
// variables that are set.
func pathFrom(fallback string, variables ...string) (path string) {
	for _, name := range variables {
		path = cmp.Or(path, os.Getenv(name))
	}
	path = cmp.Or(path, fallback)
	if path == "~" || strings.HasPrefix(path, "~/") {
		home, _ := os.UserHomeDir()
		if me, err := user.Current(); home == "" && err == nil {
			home = me.HomeDir
		}
		path = home + path[1:]
	}
	return os.Expand(path, func(name string) string { return cmp.Or(os.Getenv(name), "$"+name) })
}

// token returns the token in the environment, or else the one saved at path. It reads that again
// every second, since a login or a mounted secret may replace it.
func token(path string) func() string {
	if given := strings.TrimSpace(cmp.Or(os.Getenv("HF_TOKEN"), os.Getenv("HUGGING_FACE_HUB_TOKEN"))); given != "" {
		return func() string { return given }
	}
	var mu sync.Mutex
	var saved string
	var read time.Time
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > time.Second {
			text, _ := os.ReadFile(path) // without a token, the hub says whether it needs one
			saved, read = strings.TrimSpace(string(text)), time.Now()
		}
		return saved
	}
}
