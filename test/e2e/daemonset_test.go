package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/validate"
	"go.yaml.in/yaml/v3"

	client "granary/internal/client/pull"
	"granary/test/cluster"
)

type podSpec struct {
	HostNetwork bool                `yaml:"hostNetwork"`
	Tolerations []map[string]string `yaml:"tolerations"`
	Security    struct {
		User  int `yaml:"runAsUser"`
		Group int `yaml:"runAsGroup"`
	} `yaml:"securityContext"`
	Init       []container `yaml:"initContainers"`
	Containers []container
}

type container struct {
	Command []string
	Env     []struct{ Name, Value string }
}

func (c container) service() service {
	s := service{args: c.Command}
	for _, v := range c.Env {
		s.env = append(s.env, v.Name+"="+v.Value)
	}
	return s
}

func readPod(t *testing.T) podSpec {
	var set struct {
		Spec struct{ Template struct{ Spec podSpec } }
	}
	text, err := os.ReadFile("../../deploy/pull-daemonset.yaml")
	must(t, err)
	must(t, yaml.Unmarshal(text, &set))
	return set.Spec.Template.Spec
}

// buildImage runs `make image`, and returns the folder that the archive holds.
func buildImage(t *testing.T) layout.Path {
	dir, archive := t.TempDir(), filepath.Join(t.TempDir(), "image.tar")
	for _, line := range [][]string{{"make", "-C", "../..", "image", "IMAGE=" + archive}, {"tar", "-C", dir, "-xf", archive}} {
		if out, err := exec.CommandContext(t.Context(), line[0], line[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", line, err, out)
		}
	}
	return layout.Path(dir)
}

// kubeNode runs the DaemonSet's pod much as a kubelet would: within the image's files, which it cannot write,
// as the pod's user, and with no capabilities.
type kubeNode struct {
	t    *testing.T
	pod  podSpec
	root string
	here *strings.Replacer
}

// newNode unpacks the image, adds the volumes, and runs the first init container.
func newNode(t *testing.T, c *cluster.Cluster, image layout.Path, name, token string) kubeNode {
	n := kubeNode{t, readPod(t), t.TempDir(), strings.NewReplacer("https://hub.example.com", c.Endpoint, "$(NODE)", name)}
	index, err := image.ImageIndex()
	must(t, err)
	must(t, validate.Index(index))
	manifest, err := index.IndexManifest()
	must(t, err)
	layers, err := index.Image(manifest.Manifests[0].Digest)
	must(t, err)
	unpack := exec.CommandContext(t.Context(), "tar", "-C", n.root, "-x", "--no-same-owner")
	unpack.Stdin, unpack.Stderr = mutate.Extract(layers), t.Output()
	must(t, unpack.Run())
	t.Cleanup(func() { must(t, exec.Command("chmod", "-R", "u+w", n.root).Run()) })

	models := filepath.Join(n.root, "models")
	contents{"secret/token": []byte(token)}.write(t, n.root)
	must(t, os.Mkdir(models, 0o755))
	must(t, os.Chmod(n.root, 0o555))
	owner := fmt.Sprint(n.pod.Security.User, ":", n.pod.Security.Group)
	outside := strings.NewReplacer("/models", models, owner, fmt.Sprint(os.Getuid(), ":", os.Getgid()))
	must(t, n.pod.Init[0].service().startAs(t, nil, outside).cmd.Wait())
	if info, err := os.Stat(models); err != nil || info.Mode().Perm() != 0o750 {
		t.Fatalf("before the pod's first pull, its folder is %v (%v)", info, err)
	}
	return n
}

func (n kubeNode) start(c container) peer {
	p := c.service().startAs(n.t, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, Chroot: n.root,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: n.pod.Security.User, HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: n.pod.Security.Group, HostID: os.Getgid(), Size: 1}}}, n.here)
	p.root = n.root
	return p
}

func (n kubeNode) pullFirst(want contents) client.Bytes {
	first := n.start(n.pod.Init[1])
	received := first.has(want)
	must(n.t, first.cmd.Wait())
	return received
}

func (n kubeNode) follow() peer { return n.start(n.pod.Containers[0]) }

func TestTheDaemonSetsPodsServeEachOther(t *testing.T) {
	pod := readPod(t)
	if !pod.HostNetwork || pod.Security.User == 0 {
		t.Error("the pods must be on their nodes' network, as they are here, and not be root")
	}
	if !slices.ContainsFunc(pod.Tolerations, func(t map[string]string) bool {
		return t["operator"] == "Exists" && t["key"] == "" && t["effect"] == "NoSchedule"
	}) {
		t.Errorf("the tolerations %v leave out some tainted GPU nodes", pod.Tolerations)
	}
	c, image := start(t), buildImage(t)
	files := publishWeights(t, c)
	granary(t, c, "release", repo, "prod", "main")
	early, late := newNode(t, c, image, "early", c.Token), newNode(t, c, image, "late", c.Token)
	early.pullFirst(files)
	early.follow().has(files)
	if got := late.pullFirst(files); got.Hub > files.size()/10 {
		t.Errorf("the second node received %+v, want the weights from the first", got)
	}
}
