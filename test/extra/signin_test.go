//go:build extra

package extra

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

func TestSigningInWithAProvider(t *testing.T) {
	t.Parallel()
	dir, secret := t.TempDir(), rand.Text()
	provider := exec.Command("node", "--input-type=module", "--eval", string(must.Get(os.ReadFile("provider/serve.mjs"))), secret, dir+"/hub", dir+"/people")
	provider.Dir = filepath.Join(cmp.Or(os.Getenv("GRANARY_VENVS"), "../../.venv"), "provider")
	provider.Stderr = t.Output()
	printed := bufio.NewReader(must.Get(provider.StdoutPipe()))
	cluster.Must(t, provider.Start())
	stop := func() { provider.Process.Kill(); provider.Wait() }
	defer stop()
	issuer, err := printed.ReadString('\n')
	cluster.Must(t, cmp.Or(err, os.WriteFile(dir+"/secret", []byte(secret+"\n"), 0o600)))

	c := cluster.New(t, cluster.Options{Hosts: 30, Args: []string{"--oidc-issuer", strings.TrimSpace(issuer), "--oidc-client-id=granary",
		"--oidc-secret-file", dir + "/secret", "--oidc-scopes=profile,email,groups"}})
	cluster.Must(t, os.WriteFile(dir+"/hub", []byte(c.Endpoint), 0o600))
	hf := c.Client(cluster.Current).Command(t.Context(), "hf").Path
	args := []string{c.Program(), hf, dir + "/people", c.Gateways()[1]}
	run(t, c.Client("browser"), append([]string{"signin.py", "up"}, args...)...)

	// A gateway starts and serves while the provider is down.
	stop()
	cluster.Must(t, cmp.Or(c.Terminate("gateway-0"), c.Revive("gateway-0")))
	run(t, c.Client("browser"), append([]string{"signin.py", "down"}, args...)...)
}
