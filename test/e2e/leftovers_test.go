package e2e

import (
	"testing"

	"granary/test/cluster"
)

func TestAFollowerTakesACheckpointBesideFilesThatNoLoaderOpens(t *testing.T) {
	c := start(t)
	step := shardedStep(1, 2).with(contents{
		"._model-00001-of-00002.safetensors": []byte("\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X"),
		"pytorch_model.bin.index.json":       []byte(`{"weight_map": {"w": "pytorch_model-00001-of-00001.bin"}}`),
	})
	step.publish(t, c, repo)
	granary(t, c, "release", repo, "prod", "main")
	newPuller(t, c, cluster.Current).follow("--revision", "prod").next(step)
}

func TestAFollowerWaitsForTheShardsOfANewIndex(t *testing.T) {
	c := start(t)
	index := []byte(`{"weight_map": {"w": "model-00001-of-00001.safetensors"}}`)
	old := contents{"model.safetensors": []byte("the first step")}
	old.publish(t, c, repo)
	old.with(contents{"model.safetensors.index.json": index}).publish(t, c, repo)
	f := newPuller(t, c, cluster.Current).follow()
	f.says("not a whole checkpoint")
	savedOver := contents{"model.safetensors": []byte("the third step"), "model.safetensors.index.json": index}
	savedOver.publish(t, c, repo)
	f.next(savedOver)
}

func TestALastPartAwaitsTheCardIfItsClientIsTheDatasetsLibrary(t *testing.T) {
	c := start(t)
	for _, library := range []string{"datasets", "spark"} {
		_, err := c.Client(cluster.Current).Python(`import sys, huggingface_hub as h
api = h.HfApi(library_name=sys.argv[1], library_version="5.2.0")
repo = api.create_repo("by-" + sys.argv[1], repo_type="dataset").repo_id
for i in range(2):
    api.upload_file(path_or_fileobj=b"rows", path_in_repo=f"{i}.csv", repo_id=repo, repo_type="dataset", commit_message=f"Add rows (part {i:05d}-of-00002)")`, library)
		must(t, err)
	}
	_, err := c.Granary("release", "datasets/admin/by-datasets", "prod", "main")
	refused(t, err, "only a part of the upload")
	granary(t, c, "release", "datasets/admin/by-spark", "prod", "main")
}
