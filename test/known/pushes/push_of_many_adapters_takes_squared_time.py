"""A push may have 25,000 files. But `granary push` compares each tensor with its namesake in every file of the base. So a new version of ten times as many adapters, or of a
folder with ten times as many steps, takes far more than ten times the work. --control gives each file's tensors names of their own."""

import os

from rig import CONTROL, SMALL, Cluster, main, weights


def test(c):
    def cost(count):
        """Returns the processor time of the push of a second version."""
        for version in range(2):
            for i in range(count):
                data = weights.trained(weights.first(64 << 10, count + i), version, 0.005)
                file = weights.safetensors(data, tensors=400, prefix=f"{i if CONTROL else 0:04}")
                folder = c.folder(f"{count}-{version}", {f"adapters/user-{i}/adapter_model.safetensors": file})
            before = os.times().children_user
            pushed = c.granary("push", f"admin/m{count}", folder, home="trainer", check=False, timeout=130)
            if pushed.returncode not in (0, 124):
                raise RuntimeError(pushed.out)
        return os.times().children_user - before

    few, many = cost(150), cost(1500)
    return many < 20 * few, f"the client needed {few:.1f} s of processor time for 150 adapters of 100 kB, and {many:.1f} s for 1,500"


main(test, Cluster(*SMALL))
