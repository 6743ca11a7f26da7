"""`has_file` of transformers must say that a mirrored model lacks a file that it lacks.

It follows no redirects, and the model's name has no owner. With --control it has one."""

from rig import CONTROL, LEAST, Cluster, main
from rig.ml import last_line, ml
from rig.upstream import Upstream

up = Upstream()


def test(c):
    name = "org/gpt2" if CONTROL else "gpt2"
    up.put(name, {"config.json": b"{}"})
    c.hf("download", name)
    said = last_line(ml(c, "print(has_file(sys.argv[1], 'model.safetensors'))", name, prelude="from transformers.utils import has_file\n"))
    return said == "False", f"has_file says {said} of a file that the model lacks"


main(test, Cluster(*LEAST, "--gateway-memory=2GiB", "--upstream", up.url))
