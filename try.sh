export TMPDIR=/dev/shm
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
b() { t=$SECONDS; echo "== TRY=$TRY $*"; timeout 110 bin/bench beside --parts state --seed 7 --state 12GB "$@" 2>&1 | grep -v '^step_warm\|^seed [0-9]\|^[a-z_]*  *[0-9][0-9]*  \|p50' | sed 's/step_\(beside\|alone\)_s  *//; s/ s (\([^ ]*\) [^ ]* [^ ]* \([^ ]*\) \([^ ]*\) \([^ ]*\) .*/ (\1 \2 \3 \4)/; s/seed=.*files=16//' | tail -c 900; echo "took $((SECONDS-t))"; }
case $n in
0) TRY=off b --no-calm ;;
1) b ;;
2) TRY=copies b --no-calm ;;
3) b --no-calm --kill stager,leader,gateway ;;
4) b --no-calm --provider ;;
5) b --no-calm --fleet rough ;;
esac
