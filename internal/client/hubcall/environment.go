package hubcall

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

	"granary/internal/client/hubapi"
)

// FromEnvironment returns a client for a repository, and the folder of the stock client's cache. It finds the hub's
// address, the token and the cache in the same variables and files as the stock client does.
func FromEnvironment(repoType, repo string) (hub *Client, cacheDir string, _ error) {
	endpoint := strings.TrimRight(os.Getenv("HF_ENDPOINT"), "/")
	if u, err := url.Parse(endpoint); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, "", errors.New("set HF_ENDPOINT to the hub's address, such as https://hub.example.com")
	}
	connections, err := hubapi.NewHTTP(os.Getenv("SSL_CERT_FILE"))
	if err != nil {
		return nil, "", fmt.Errorf("SSL_CERT_FILE: %w", err)
	}
	cacheDir = pathFrom(filepath.Join(Home(), "hub"), "HF_HUB_CACHE", "HUGGINGFACE_HUB_CACHE")
	return &Client{Endpoint: endpoint, Type: repoType, Repo: repo, HTTP: connections, Token: UsersToken()}, cacheDir, nil
}

// UsersToken returns a function that gives the token which the stock client would send, or "".
func UsersToken() func() string {
	return tokenSource(pathFrom(filepath.Join(Home(), "token"), "HF_TOKEN_PATH"))
}

// Home returns the folder in which the stock client keeps its login and its caches.
func Home() string {
	return pathFrom(filepath.Join(pathFrom("~/.cache", "XDG_CACHE_HOME"), "huggingface"), "HF_HOME")
}

// pathFrom returns the path in the first of the variables that is set, or else fallback. Within that path it expands
// a leading ~, and each $NAME that is set.
func pathFrom(fallback string, variables ...string) (path string) {
	for _, name := range variables {
		path = cmp.Or(path, os.Getenv(name))
	}
	return os.Expand(ExpandTilde(cmp.Or(path, fallback)), func(name string) string { return cmp.Or(os.Getenv(name), "$"+name) })
}

// ExpandTilde puts the user's home in place of a path's first element, if that is ~.
func ExpandTilde(path string) string {
	if path != "~" && !strings.HasPrefix(path, "~/") {
		return path
	}
	home, _ := os.UserHomeDir()
	if me, err := user.Current(); home == "" && err == nil {
		home = me.HomeDir
	}
	return home + path[1:]
}

// tokenSource returns a function that gives the token in the environment, or else the one in the file at path. The
// function reads the file again if a second has gone by, since a login or a mounted secret may replace it.
func tokenSource(path string) func() string {
	if given := cleanToken(cmp.Or(os.Getenv("HF_TOKEN"), os.Getenv("HUGGING_FACE_HUB_TOKEN"))); given != "" {
		return func() string { return given }
	}
	var mu sync.Mutex
	var saved string
	var read time.Time
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > time.Second {
			text, _ := os.ReadFile(path) // If there is no token and the hub needs one, it will say so.
			saved, read = cleanToken(string(text)), time.Now()
		}
		return saved
	}
}

// cleanToken drops line breaks from anywhere in a token, and spaces from around it, as the stock client does.
func cleanToken(text string) string {
	return strings.TrimSpace(strings.NewReplacer("\r", "", "\n", "").Replace(text))
}
