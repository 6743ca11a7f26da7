#!python
"""Is installed as the command `granary`, with the first line naming the interpreter.

It finds the package's program without importing the package, which would load torch.
"""

import os
import sys
from importlib.util import find_spec

program = os.path.join(os.path.dirname(find_spec("granary").origin), "bin", "granary")
os.execv(program, [program, *sys.argv[1:]])
