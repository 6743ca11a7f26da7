package hubcall

import (
	"os"
	"path/filepath"
	"testing"

	"granary/internal/must"
)

func TestTheTokenIsFoundAsTheStockClientFindsIt(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HF_HOME", home)
	t.Setenv("HF_TOKEN_PATH", "")
	t.Setenv("HUGGING_FACE_HUB_TOKEN", "")
	must.Do(os.WriteFile(filepath.Join(home, "token"), []byte(" hf_ab\r\ncd\n"), 0o600))
	must.Do(os.WriteFile(filepath.Join(home, "stored_tokens"),
		[]byte("[laptop]\nhf_token = hf_laptop\n\n[oauth-robot]\r\nhf_token = hf_robot\r\nexpires_at = 1\n\n[oauth-Zoë]\nhf_token = hf_zoe\n"), 0o600))
	for _, c := range []struct{ profile, given, want string }{
		{"", "", "hf_abcd"},
		{"", "hf_given", "hf_given"},
		{"robot", "hf_given", "hf_robot"},
		{"Zoë", "", "hf_zoe"},
		{"laptop", "hf_given", ""},
		{"robot.two", "", ""},
	} {
		t.Setenv("HF_PROFILE", c.profile)
		t.Setenv("HF_TOKEN", c.given)
		if token := UsersToken()(); token != c.want {
			t.Errorf("%+v: the token is %q", c, token)
		}
	}
}
