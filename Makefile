VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo dev)
PREFIX  ?= /usr/local
PYTHON  ?= python3
# One virtual environment for each stock client in test/clients.
export GRANARY_VENVS ?= $(CURDIR)/.venv

CLIENTS := $(patsubst test/clients/%.txt,$(GRANARY_VENVS)/%/bin/hf,$(wildcard test/clients/*.txt))
JS_CLIENT = $(GRANARY_VENVS)/js/node_modules/.package-lock.json
ARCHIVE  = granary-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)
BUILD    = CGO_ENABLED=0 go build -trimpath -ldflags '-X main.version=$(VERSION)'
# `make image` writes IMAGE for Linux on ARCH. It trusts the authorities in CERTIFICATES.
ARCH    ?= $(shell go env GOARCH)
IMAGE   ?= dist/granary-$(VERSION)-$(ARCH).oci.tar
CERTIFICATES ?= /etc/ssl/certs/ca-certificates.crt
LINTER  ?= .tools/golangci-lint
SCRIPTS  = $(shell find bench test -name '*.py')
# The binary must build for these too. Nodes run only on Linux; the operator's commands run on all.
ALSO_FOR = linux/arm64 darwin/arm64 darwin/amd64
# The stages of `make test`, which test/README.md describes. ALSO adds to them.
STAGES  ?= catalog simulations units faults e2e races upgrade
# `make check` looks at the Go packages that have changed since this branch left BASE.
BASE    ?= main
CHANGED  = $(sort $(dir $(wildcard $(addsuffix *.go,$(addprefix ./,$(dir $(shell git diff --name-only --merge-base $(BASE); git ls-files --others --exclude-standard)))))))
# The end-to-end tests of the main job: a trained step is pushed, stored and pulled as patches.
MAIN_JOB = TestAPushedStepIsStagedOnlyAsItsPatch|TestAFineTuneArrivesAsPatches
# Makes the virtual environment that holds the rule's target, from the list of packages after its "|".
INSTALL_VENV = $(PYTHON) -m venv $(dir $(@D)) && $(@D)/pip install --quiet --no-cache-dir --disable-pip-version-check -r $| || { rm -f $@; exit 1; }

MAKEFLAGS += --no-print-directory

.PHONY: build demo up clients extra-clients history lint bench soak planted fuzz install dist image clean
.PHONY: test test-setup test-builds test-extra test-known test-times check check-units check-main-job vet $(ALSO_FOR:%=vet-%) golangci-lint ruff mypy mypy-package layers wheel

build:
	$(BUILD) -o bin/granary ./cmd/granary

demo: build $(GRANARY_VENVS)/current/bin/hf
	@CGO_ENABLED=0 go build -trimpath -o bin/demo ./demo
	@exec bin/demo

up: build
	exec bin/granary up --dir .cluster $(ARGS)

clients: $(CLIENTS) $(JS_CLIENT)

$(JS_CLIENT): test/clients/package-lock.json
	mkdir -p $(GRANARY_VENVS)/js
	cp test/clients/package*.json $(GRANARY_VENVS)/js
	cd $(GRANARY_VENVS)/js && npm ci --ignore-scripts --no-audit --no-fund --no-update-notifier --loglevel error

$(GRANARY_VENVS)/%/bin/hf: | test/clients/%.txt
	$(INSTALL_VENV)

# The upgrade tests build earlier releases from the history.
history:
	@[ "$$(git rev-parse --is-shallow-repository)" = false ] || git fetch --unshallow

test:
	@PYTHON='$(PYTHON)' test/needs.sh $(if $(filter extra known,$(STAGES) $(ALSO)),extra)
	@$(MAKE) -j8 test-setup
	@go run ./test/schedule $(sort $(STAGES) $(ALSO))

test-setup: history clients build test-builds .tools/versitygw

# This fills Go's cache, so that the many jobs do not each compile the same packages. They report what does not compile.
test-builds:
	-go build -race ./...

test-extra test-known:
	@$(MAKE) test STAGES=$(@:test-%=%)

# Records how long each job of the last run took, so that the longest start first. Use it after .ci/run.
test-times:
	cp bin/test/times.txt test/schedule/times.txt

check:
	@$(MAKE) --keep-going golangci-lint ruff mypy check-units check-main-job PACKAGES='$(sort $(CHANGED) ./test/layers/)'

# The race detector would make these several times slower, so it is left to `make test`.
check-units:
	go test $(filter-out $(patsubst %,./test/%/,e2e faults upgrade extra known),$(PACKAGES))

check-main-job: clients
	go test -count 1 -parallel 2 ./test/e2e -run '$(MAIN_JOB)'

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
	$(INSTALL_VENV)

lint: vet $(ALSO_FOR:%=vet-%) golangci-lint ruff mypy layers

layers:
	go test -count 1 ./test/layers

vet:
	go vet ./...

$(ALSO_FOR:%=vet-%): vet-%:
	GOOS=$(*D) GOARCH=$(*F) CGO_ENABLED=0 go vet ./cmd/granary

golangci-lint: $(LINTER)
	$(LINTER) run --build-tags extra $(PACKAGES)

ruff: .tools/python/bin/mypy
	.tools/python/bin/ruff check --no-cache $(SCRIPTS) python

mypy: .tools/python/bin/mypy clients
	.tools/python/bin/mypy --cache-dir .tools/mypy --ignore-missing-imports --check-untyped-defs \
		--python-executable $(GRANARY_VENVS)/current/bin/python $(filter-out test/known/%,$(SCRIPTS))

# The Python package is checked against the real torch and transformers. Those take minutes to install, so `make test-extra` runs this.
mypy-package: .tools/python/bin/mypy $(GRANARY_VENVS)/ml/bin/pip
	.tools/python/bin/mypy --cache-dir .tools/mypy-package --strict --allow-untyped-calls --python-executable $(GRANARY_VENVS)/ml/bin/python python/src

.tools/python/bin/mypy: | test/lint.txt
	$(INSTALL_VENV)

.tools/golangci-lint:
	GOBIN=$(CURDIR)/.tools go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

# An S3 server, for the tests of hosts in object storage.
.tools/versitygw:
	GOBIN=$(CURDIR)/.tools go install github.com/versity/versitygw/cmd/versitygw@v1.12.0

bench: build clients $(GRANARY_VENVS)/rival/bin/pip
	go run ./bench $(ARGS)

$(GRANARY_VENVS)/rival/bin/pip: | bench/rival/requirements.txt
	$(INSTALL_VENV)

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

wheel:
	$(PYTHON) -m pip wheel --quiet --no-deps --wheel-dir dist ./python

image:
	GOOS=linux GOARCH=$(ARCH) $(BUILD) -o $(IMAGE).binary ./cmd/granary
	go run ./deploy/image --binary $(IMAGE).binary --certificates $(CERTIFICATES) --arch $(ARCH) --tag $(VERSION) $(IMAGE)
	rm $(IMAGE).binary

clean:
	rm -rf bin dist python/src/granary/bin
