#!/bin/sh
# Takes the measurements of docs/performance.md that need only one machine. Each ends with its figures on one line.
#
#     TMPDIR=/dev/shm bench/measure.sh NAME...
#
# Run it from the top of a clone, after `make build clients`. BINARY names another release's binary to measure.
# Those of 4 GB or more need a machine with 125 GB of memory, and at-size and 140gb also 60 GB free in /var/tmp.
set -eu
go build -o bin/bench ./bench
bench() { bin/bench "$@" --binary "${BINARY:-bin/granary}"; }
large="stages --size 140GB --files 140 --distinct 14 --mount --spill /var/tmp --stager-disk 1.6GB --calm-cache-share 1.5
	--repeats 1 --pushes tensors,tensors,tensors"

for name; do
	case $name in
	rough) bench ship --parts calm,rough --size 256MB --pushes "${PUSHES:-136}" --rounds 1 --pullers 0 ;;
	backlog) bench ship --parts calm,rough --size 256MB --pushes 24 --rounds 1 --pullers 0 --backlog 0.42 ;;
	at-size) bench ship --preset at-size --rounds "${ROUNDS:-4}" ;;
	at-size-backlog) bench ship --preset at-size --rounds "${ROUNDS:-4}" --backlog 0.42 ;;
	causes) bench ship --parts causes --size 256MB --files 4 ;;
	outage) bench outage --size 96MB ;;
	capped) bench stages --size 4GB --fleets calm,rough --stager-link 150MiB ;;
	push) bench stages --size 4GB --fleets calm,rough --pushes tensors,tensors+empty ;;
	fork) bench stages --size 4GB --repeats 1 --pushes fork+empty ;;
	small-files) bench stages --size 1GB --files 2000 ;;
	one-file) bench stages --size 4GB --files 1 ;;
	140gb) bench $large --fleets "${FLEETS:-rough}" ;;
	140gb-apart) # The client has 16 cores to itself, as on a machine of its own, and the cluster has the other 16.
		printf '#!/bin/sh\nexec taskset -c 16-31 "%s" "$@"\n' "$(realpath "${BINARY:-bin/granary}")" >bin/apart
		chmod +x bin/apart
		taskset -c 0-15 bin/bench $large --fleets "${FLEETS:-rough}" --binary bin/apart
		;;
	140gb-client) # What --distinct and --mount do to the client's own time.
		for flags in --distinct=24 --distinct=8 --mount; do
			bench stages --yardstick --alone --no-read-back --size 24GB --files 24 --repeats 1 --pushes tensors,tensors,tensors $flags
		done
		;;
	roofline) bench roofline --size 2GB ;;
	kills) bench stages --size 4GB --fleets rough --stager-link 150MiB --pushes tensors,tensors,tensors+kill-gateway,tensors+kill-stager ;;
	beside) bench beside --size 4GB --stager-link 150MiB --spill /var/tmp ;;
	ingest) bench ingest --fleet rough --host-bandwidth 75MB --size 1GB --uploaders 6 --limit 18GB --duration 1m ;;
	fleet)
		bench fleet --hosts 30 --gateways 4 --host-latency 0s --host-bandwidth 1GB \
			--servers 2500 --per-process 250 --size 8MiB --part 64KiB --link 300KB --disturb
		;;
	churn) bench sites --hosts 30 --stagers 3 --away 80ms --link 50MB --servers 12 --rack-size 12 --size 48MB --pause 2s --steps 6 --churn 8 ;;
	cold) bench sites --hosts 30 --stagers 3 --away 80ms --link 50MB --servers 4 --size 192MB --pause 2s --steps 2 --churn 1 --slow-join 24 ;;
	server) go test ./test/e2e -run none -bench PullCost -benchtime 1x ;;
	patches) go test ./test/e2e -run none -bench PatchCost -benchtime 1x ;; # GRANARY_CHECKPOINTS names a folder that finetune/finetune.py filled
	download) bench stages --size 1GB --repeats 1 --pushes tensors,tensors+empty+cold && bench ship --parts pulls --size 1GB --repeats 1 ;;
	crowd) bench release --with kill --gateways 4 --hosts 40 --size 280MB --cache-size 172MB --pullers 200 --spread 6s ;;
	lookups) bench release --with lookups --gateways 1 --hosts 30 --slow-share 0 --size 280MB --cache-size 172MB ;;
	scattered) bench chain --hosts 40 --size 256MB --files 4 --cache-size 1GB --change rows ;;
	loop) bench pull --pullers 1 --at-once 8 --gateways 1 --hosts 40 --size 810MB --cache-size 500MB --passes 4 ;;
	serve) bench serve --hosts 30 --for 2s ;;
	space-tensors | space-rows) bench space --size 256MB --files 4 --hosts 40 --change "${name#space-}" ;;
	compacting-push | compacting-pull) bench space --size 1GB --files 4 --versions 20 --hosts 40 --grace 5s --meanwhile "${name#compacting-}" ;;
	repair) bench repair --hosts 40 --size 1GB --cache-size 256MB --lose 8 ;;
	months-small) bench months --hosts 40 --size 26GB --chunk 12KiB --files 28 --change file ;; # the chunks of 140 GB
	months) bench months --hosts 40 --size 4GB ;;
	answers) bench months --hosts 40 --size 140GB --files 28 --pushes 3 --strangers tensors,layout ;;
	full) bench full --hosts 30 --host-bandwidth 1.5MB --cache-size 128MB --size 1GB --files 4 ;;
	hub) bench hub --hosts 30 ;;
	*)
		echo "no measurement is named $name" >&2
		exit 2
		;;
	esac
done
