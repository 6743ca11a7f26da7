package hubcall

import (
	"os"
	"path/filepath"
	"testing"

	"granary/internal/must"
)

func TestATokenMayBeBrokenAcrossLines(t *testing.T) {
	t.Setenv("HF_TOKEN", "")
	t.Setenv("HUGGING_FACE_HUB_TOKEN", "")
	path := filepath.Join(t.TempDir(), "token")
	must.Do(os.WriteFile(path, []byte(" hf_ab\r\ncd\n"), 0o600))
	if token := tokenSource(path)(); token != "hf_abcd" {
		t.Errorf("the token is %q", token)
	}
}
