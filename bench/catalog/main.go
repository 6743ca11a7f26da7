// Command catalog builds the catalog of a large hub and measures real control
// nodes on it. The hosts are stand-ins that hold only the shards of backups.
package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var cli struct {
		Load       loadCmd       `cmd:"" help:"Build a catalog with the real state machine."`
		Run        runCmd        `cmd:"" help:"Start five control nodes on it, and time commits through a series of events."`
		DeadChunks deadChunksCmd `cmd:"" name:"survey" help:"Time the search for dead chunks."`
	}
	k := kong.Parse(&cli, kong.BindTo(ctx, (*context.Context)(nil)))
	k.FatalIfErrorf(k.Run())
}

// The shape of the hub. Everything follows from a bundle's number, so nothing has to be remembered.
const (
	hosts          = 600
	bundlesPerRepo = 3000
	bundleSize     = 64 << 20
	filesPerCommit = 16
	firstGen       = 1 << 20 // bundle i is generation firstGen+i; repositories are numbered below
	hostBoot       = 1
	admin          = catalog.UserID(1)
)

type shape struct {
	Dir   string `required:"" type:"path" help:"Folder of the catalog."`
	Repos int    `default:"900" help:"Repositories, of 3,000 full bundles each. 9000 is 1.8 PB."`
	Bare  int    `help:"Further bundles that have only a generation's row. They load in a tenth of the time, and suit the events about hosts."`
	Apart int    `default:"1" help:"How far apart those bundles' numbers are. The bases and packs of training runs are about 13 apart."`
	Runs  int    `help:"Training runs of 140 GB, each in a repository that keeps its last three steps."`
	Steps int    `default:"100" help:"Steps of each run. 50,000 in all are a week of the larger lab."`
}

func (s shape) bundles() uint64 { return uint64(s.Repos*bundlesPerRepo + s.Bare) }

// plainNumbers is how many generation numbers those bundles span.
func (s shape) plainNumbers() uint64 { return uint64(s.Repos*bundlesPerRepo + s.Bare*s.Apart) }

// numbers is how many generation numbers the load uses, from firstGen on.
func (s shape) numbers() uint64 { return s.plainNumbers() + uint64(s.Runs*s.Steps*numbersPerStep) }

func digest(kind byte, n uint64) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64([]byte{kind}, n))
}

func bundleHash(n uint64) xet.Hash { return digest('b', n) }

func repoName(i int) string { return fmt.Sprint("admin/model-", i) }

func ref(gen uint64, hash xet.Hash) bundle.Ref {
	return bundle.Ref{Gen: gen, Hash: hash, BodyLen: bundleSize, TableLen: uint32(bundle.TableLen(1024)), TableSum: [16]byte(hash[8:])}
}

// A generation's shards lie on every seventh host from a random first one.
const stride = 7

func hostOf(gen uint64, shard int) int {
	return (int(gen*0x9e3779b97f4a7c15>>32%hosts) + shard*stride) % hosts
}

func receipts(gen uint64) []storage.Receipt {
	all := make([]storage.Receipt, storage.Shards)
	for i := range all {
		all[i] = storage.Receipt{Node: catalog.NodeID(hostOf(gen, i) + 1), BootID: hostBoot, Index: uint8(i)}
	}
	return all
}

// upload is the record of a bundle that is already on its 30 hosts.
func upload(gen uint64, hash xet.Hash) storage.RecordUpload {
	return storage.RecordUpload{Ref: ref(gen, hash), Key: digest('k', gen), User: admin, Receipts: receipts(gen)}
}

// checkpoint deals bundles into files, and returns the two steps that commit them.
func checkpoint(repo catalog.RepoID, version uint64, bundles []xet.Hash) (files.RecordFiles, committing.MakeCommit) {
	record := files.RecordFiles{Repo: repo, User: admin}
	commit := committing.MakeCommit{User: admin, Repo: repo, Rev: "main", Summary: fmt.Sprint("Checkpoint ", version)}
	for i := range filesPerCommit {
		part, n := bundles[i*len(bundles)/filesPerCommit:(i+1)*len(bundles)/filesPerCommit], version*filesPerCommit+uint64(i)
		if len(part) == 0 {
			continue
		}
		f := files.File{FileInfo: files.FileInfo{SHA256: digest('s', n), Hash: digest('f', n), Size: int64(len(part)) * bundleSize}}
		f.Bundles = part
		for j, hash := range part {
			term := files.Term{Bundle: uint32(j), End: 1024, Size: bundleSize}
			if hash[31] < 4 { // one bundle in 64 is half dead, but none of a training run
				term.End /= 2
			}
			f.Terms = append(f.Terms, term)
			f.Samples = append(f.Samples, binary.BigEndian.Uint64(hash[16:]))
		}
		record.Files = append(record.Files, f)
		commit.Changes = append(commit.Changes, trees.Change{Path: fmt.Sprintf("model-%02d.safetensors", i), Kind: trees.Large, SHA256: f.SHA256, Size: f.Size})
	}
	return record, commit
}

func hostNodes() (c storage.AddNodes) {
	for i := range hosts {
		c.Nodes = append(c.Nodes, storage.Node{Name: hostName(i), Role: storage.Host, URL: "http://", BootID: hostBoot}) // no address until a run starts
	}
	return c
}
