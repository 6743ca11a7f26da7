"""The catalog is restored while most hosts are off. The drain of one of those then neither ends nor fails.

Right: the command fails, and says that too few hosts answer. --control has all but that one host on, and its drain ends.
"""

from rig import CONTROL, Deployment, main, may_miss


@may_miss
def test(c):
    c.setup()
    controls, hosts = c.names("control"), c.names("host")
    c.backup()
    c.kill(*controls, *hosts[31 if CONTROL else 15 :])
    c.empty(*controls)
    c.granary("control", "restore", "--dir", c.dir("control-0"), "--hosts", c.peer(hosts[0]))
    c.start(*controls)
    c.ready(*controls)
    c.reinstate()
    drain = c.granary("drain", hosts[-1], check=False, timeout=45)
    return drain.returncode != 124, "drain: " + drain.out


main(test, Deployment(hosts=32))
