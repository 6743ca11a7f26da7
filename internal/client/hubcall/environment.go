package hubcall

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/user"
	"path/filepath"
	"strings"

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
	return &Client{Endpoint: endpoint, Type: repoType, Repo: repo, HTTP: connections, Token: UsersToken(),
		detours: newDetours(connections.Transport.(*http.Transport))}, cacheDir, nil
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
