package hubcall

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"gopkg.in/ini.v1"
)

// UsersToken returns a function that gives the token which the stock client would send, or "". With HF_PROFILE that is the
// profile's token and no other. Without, it is the one in the environment, or else the active login's.
func UsersToken() func() string {
	active := pathFrom(filepath.Join(Home(), "token"), "HF_TOKEN_PATH")
	if profile := os.Getenv("HF_PROFILE"); profile != "" {
		stored := filepath.Join(filepath.Dir(active), "stored_tokens")
		token := keptFresh(func() string { return profileToken(stored, profile) })
		if token() == "" {
			fmt.Fprintf(os.Stderr, "HF_PROFILE is %q, but %s has no such login, so no token is sent.\n", profile, stored)
		}
		return token
	}
	if given := cleanToken(cmp.Or(os.Getenv("HF_TOKEN"), os.Getenv("HUGGING_FACE_HUB_TOKEN"))); given != "" {
		return func() string { return given }
	}
	return keptFresh(func() string {
		text, _ := os.ReadFile(active) // If there is no token and the hub needs one, it will say so.
		return string(text)
	})
}

// profileToken looks a profile up in the file in which `hf auth login` keeps every login.
func profileToken(path, profile string) string {
	// A dot in a section's name would otherwise make it inherit from the section that is named by what comes before.
	logins, err := ini.LoadSources(ini.LoadOptions{ChildSectionDelimiter: "\n"}, path)
	if err != nil {
		return ""
	}
	return logins.Section("oauth-" + profile).Key("hf_token").Value()
}

// keptFresh returns a function that reads the token again if a second has gone by, since a login or a mounted secret may replace it.
func keptFresh(read func() string) func() string {
	var mu sync.Mutex
	var saved string
	var readAt time.Time
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(readAt) > time.Second {
			saved, readAt = cleanToken(read()), time.Now()
		}
		return saved
	}
}

// cleanToken drops line breaks from anywhere in a token, and spaces from around it, as the stock client does.
func cleanToken(text string) string {
	return strings.TrimSpace(strings.NewReplacer("\r", "", "\n", "").Replace(text))
}
