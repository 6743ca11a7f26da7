"""`granary webhook add OWNER --secret "$SECRET" "$UNSET"` is refused with a message that quotes the secret, which so reaches
the job's log. With --control the secret comes last."""

from rig import CONTROL, LEAST, Cluster, main

SECRET = "--secret", "open-sesame"


def test(c):
    r = c.granary("webhook", "add", "admin", *(["", *SECRET] if CONTROL else [*SECRET, ""]), check=False)
    return SECRET[1] not in r.out, r.out


main(test, Cluster(*LEAST))
