VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo dev)
PREFIX  ?= /usr/local
PYTHON  ?= python3
# One virtual environment for each stock client in test/clients.
export GRANARY_VENVS ?= $(CURDIR)/.venv

CLIENTS := $(patsubst test/clients/%.txt,$(GRANARY_VENVS)/%/bin/hf,$(wildcard test/clients/*.txt))
JS_CLIENT = $(GRANARY_VENVS)/js/node_modules/.package-lock.json
ARCHIVE  = granary-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)
LINTER  ?= .tools/golangci-lint
SCRIPTS  = $(shell find bench test -name '*.py')
# The binary must build for these too. Nodes run only on Linux; the operator's commands run on all.
ALSO_FOR = linux/arm64 darwin/arm64 darwin/amd64
# How many tests that start a cluster run at once, in each package.
CLUSTERS ?= $(shell [ $$(nproc) -lt 16 ] && echo 3 || echo 8)
# How many stages of `make test` run at once. With 1 they take turns.
STAGES ?= $(shell [ $$(nproc) -lt 32 ] && echo 1 || echo 6)
# A stage that only computes runs at a low priority beside others, so that it delays no test that measures time.
NICE = $(if $(filter 1,$(STAGES)),,nice)
# The catalog's state machine. Its tests are slow under the race detector, and none depends on the real clock.
CATALOG = $(shell go list ./internal/catalog/... | grep -v /remote$$)

MAKEFLAGS += --no-print-directory

.PHONY: build demo up clients extra-clients history lint bench soak planted fuzz install dist clean
.PHONY: test test-all-but-catalog test-builds test-units test-catalog test-simulations test-orders test-largest test-plans
.PHONY: test-e2e test-faults test-extra test-known

build:
	CGO_ENABLED=0 go build -ldflags '-X main.version=$(VERSION)' -o bin/granary ./cmd/granary

demo: build $(GRANARY_VENVS)/current/bin/hf
	@CGO_ENABLED=0 go build -o bin/demo ./demo
	@exec bin/demo

up: build
	exec bin/granary up --dir .cluster $(ARGS)

clients: $(CLIENTS) $(JS_CLIENT)

$(JS_CLIENT): test/clients/package-lock.json
	mkdir -p $(GRANARY_VENVS)/js
	cp test/clients/package*.json $(GRANARY_VENVS)/js
	cd $(GRANARY_VENVS)/js && npm ci --ignore-scripts --no-audit --no-fund --no-update-notifier --loglevel error

$(GRANARY_VENVS)/%/bin/hf: | test/clients/%.txt
	$(PYTHON) -m venv $(GRANARY_VENVS)/$*
	$(GRANARY_VENVS)/$*/bin/pip install --quiet --disable-pip-version-check -r test/clients/$*.txt

# The upgrade tests build earlier releases from the history.
history:
	@[ "$$(git rev-parse --is-shallow-repository)" = false ] || git fetch --unshallow

test:
	@PYTHON='$(PYTHON)' test/needs.sh
	@$(MAKE) -j4 history clients
	@$(MAKE) -j$(STAGES) test-catalog test-all-but-catalog
	@echo "All tests passed."

# Each line can keep every core busy, and tests that start clusters need slack, so the lines take turns.
test-all-but-catalog:
	@$(MAKE) test-units test-simulations test-builds
	@$(MAKE) test-faults
	@$(MAKE) test-e2e

test-catalog:
	$(NICE) go test -race -timeout 20m $(CATALOG)

test-units:
	go test -race -timeout 20m $(filter-out granary/test/% $(CATALOG),$(shell go list ./...))

# These would take too long under the race detector.
test-simulations: test-orders test-largest test-plans
test-orders:
	$(NICE) go test -timeout 20m ./internal/catalog/interleave -run RandomOrders -orders 3000
test-largest:
	$(NICE) go test ./internal/catalog -run "LargestFile|LargeHonest"
test-plans:
	$(NICE) go test ./internal/client/pull/swarm/plan

# This fills Go's cache, so that little is compiled while clusters run. The upgrade tests build with -trimpath.
test-builds:
	CGO_ENABLED=0 $(NICE) go build -o /dev/null ./cmd/granary
	CGO_ENABLED=0 $(NICE) go build -o /dev/null -trimpath ./cmd/granary

# Every package under test/ but the storms, one at a time.
test-e2e: history clients
	go test -race -timeout 30m -count 1 -p 1 -parallel $(CLUSTERS) $(filter-out granary/test/faults,$(shell go list ./test/...))

test-faults: clients
	go test -race -timeout 30m -count 1 -parallel $(CLUSTERS) ./test/faults

# transformers, datasets, the Rust client and the pages in a browser. It installs 7 GB.
test-extra:
	@PYTHON='$(PYTHON)' test/needs.sh extra
	@$(MAKE) clients extra-clients
	go test -tags extra -timeout 20m -count 1 -parallel $(CLUSTERS) ./test/extra

# The known bugs, each of which is expected to show. Their scripts mostly wait, and some need root for their disks.
test-known:
	@PYTHON='$(PYTHON)' test/needs.sh extra
	@$(MAKE) build clients extra-clients
	go test -tags extra -v -timeout 1h -count 1 -parallel $$((2 * $(CLUSTERS))) -exec "$$([ $$(id -u) = 0 ] || echo sudo) env PATH=$$PATH" ./test/known

extra-clients: $(patsubst test/extra/%.txt,$(GRANARY_VENVS)/%/bin/pip,$(wildcard test/extra/*.txt)) $(GRANARY_VENVS)/rust/bin/rust-client

$(GRANARY_VENVS)/rust/bin/rust-client: $(wildcard test/extra/rust/Cargo.* test/extra/rust/src/*)
	cargo install --quiet --locked --debug --force --path test/extra/rust --root $(GRANARY_VENVS)/rust --target-dir $(GRANARY_VENVS)/rust/target

# An OpenID Connect provider, to sign in with.
extra-clients: $(GRANARY_VENVS)/provider/node_modules/.package-lock.json
$(GRANARY_VENVS)/provider/node_modules/.package-lock.json: test/extra/provider/package-lock.json
	mkdir -p $(GRANARY_VENVS)/provider
	cp test/extra/provider/package*.json $(GRANARY_VENVS)/provider
	cd $(GRANARY_VENVS)/provider && npm ci --ignore-scripts --no-audit --no-fund --no-update-notifier --loglevel error

$(GRANARY_VENVS)/%/bin/pip: | test/extra/%.txt
	$(PYTHON) -m venv $(GRANARY_VENVS)/$*
	$@ install --quiet --disable-pip-version-check -r test/extra/$*.txt || { rm $@; exit 1; }

lint: $(LINTER) .tools/python/bin/mypy clients
	go vet ./...
	for target in $(ALSO_FOR); do GOOS=$${target%/*} GOARCH=$${target#*/} CGO_ENABLED=0 go vet ./cmd/granary || exit; done
	$(LINTER) run --build-tags extra
	.tools/python/bin/ruff check --no-cache $(SCRIPTS)
	.tools/python/bin/mypy --cache-dir .tools/mypy --ignore-missing-imports --check-untyped-defs \
		--python-executable $(GRANARY_VENVS)/current/bin/python $(filter-out test/known/%,$(SCRIPTS))

.tools/python/bin/mypy:
	$(PYTHON) -m venv .tools/python
	.tools/python/bin/pip install --quiet --disable-pip-version-check -r test/lint.txt

.tools/golangci-lint:
	GOBIN=$(CURDIR)/.tools go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

# ARGS='--preset at-size' pushes checkpoints of 4 GB, and needs a large machine: see bench/README.md.
bench: build clients
	go run ./bench $(ARGS)

# Five clusters side by side. ARGS may hold -storms (for each), -clusters, -seed and -only.
soak:
	go test -timeout 0 -count 1 -v -parallel 5 -run Soak ./test/faults -storms 25 $(ARGS)

# Shows that the fault tests can fail: each of these bugs must be caught.
planted:
	go test -timeout 0 -count 1 -v -parallel 4 -run Planted ./test/faults -planted $(ARGS)

# Every fuzz target in turn, for a minute each. ONLY may hold a part of a target's name, and ARGS -fuzztime and -parallel.
fuzz:
	grep -ro '^func Fuzz[[:alnum:]]*$(ONLY)[[:alnum:]]*' --include '*_test.go' cmd internal | sed 's,/[^/]*:func , ,' | while read -r package target; do \
		echo "$$package $$target"; go test ./$$package -run '^$$' -fuzz "^$$target\$$" -fuzztime 1m -fuzzminimizetime 20x $(ARGS) || exit; \
	done

install: build
	install -D -m 755 bin/granary $(DESTDIR)$(PREFIX)/bin/granary

dist: build
	mkdir -p dist
	tar -czf dist/$(ARCHIVE).tar.gz --transform 's,^bin/,,;s,^,$(ARCHIVE)/,' bin/granary $(wildcard README.md CHANGELOG.md LICENSE docs deploy)

clean:
	rm -rf bin dist
