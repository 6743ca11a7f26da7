#!/bin/sh
# Lists everything that the tests need and this machine lacks, and fails if there is anything.
# With the argument "extra" it also looks for what `make test-extra` and `make test-known` need.
cd "$(dirname "$0")/.." || exit
PATH=$PATH:/usr/sbin
python=${PYTHON:-python3}
missing=

# need WHAT COMMAND... notes WHAT as missing unless the command succeeds.
need() {
	what=$1
	shift
	"$@" >/dev/null 2>&1 || missing="$missing
  $what"
}

haproxy_is_recent() { haproxy -v | grep -Eq 'version (2\.[6-9]|[3-9]|[1-9][0-9])'; }
node_is_recent() { npm --version && node -e 'process.exit(parseInt(process.versions.node) < 20 ? 1 : 0)'; }
may_mount() { unshare --map-root-user --mount mount -t tmpfs granary test; }

need "Go 1.26 or later (https://go.dev/dl)" go list -m
need "a C compiler, for the race detector (Debian: gcc libc6-dev)" "${CC:-gcc}" -E -include stdlib.h -x c /dev/null
need "Python 3.10 or later, with venv (Debian: python3-venv)" "$python" -c 'import sys, ensurepip; sys.exit(sys.version_info < (3, 10))'
need "Node.js 20 or later, with npm (https://nodejs.org)" node_is_recent
need "HAProxy 2.6 or later (Debian: haproxy)" haproxy_is_recent
need "git-lfs (Debian: git-lfs)" git-lfs version
need "aria2c (Debian: aria2)" aria2c --version
need "git, and a checkout made by git clone, since the upgrade tests build earlier releases" git ls-files --error-unmatch go.mod
need "the right to mount a tmpfs in a user namespace, for the tests that fill disks
    (Ubuntu: sysctl kernel.apparmor_restrict_unprivileged_userns=0; Docker: --privileged)" may_mount
need "access to /dev/fuse, for the tests of failing disks" test -w /dev/fuse
if [ "${1:-}" = extra ]; then
	need "Python 3.11 or later" "$python" -c 'import sys; sys.exit(sys.version_info < (3, 11))'
	need "Rust 1.95 or later, with cargo (https://rustup.rs)" cargo --version
	need "Chromium (Debian: chromium)" command -v chromium
	for program in curl wget strace mkfs.xfs mkfs.ext4 openssl fallocate hostname; do
		need "$program (Debian: curl wget strace xfsprogs e2fsprogs openssl util-linux hostname)" command -v "$program"
	done
fi

if [ -n "$missing" ]; then
	echo "The tests need these, which this machine lacks:$missing" >&2
	exit 1
fi
