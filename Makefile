# Every target installs what it needs. On a fresh Debian machine, start with `make demo`.

PYTHON ?= python3
BIN := .venv/bin
export PATH := $(CURDIR)/$(BIN):$(PATH):$(HOME)/.cargo/bin

# One worker of pytest for so many cores. A test of a real cluster mostly waits, and a seed has four cores to itself.
workers = $(shell echo $$(( ($$(nproc) + $(1) - 1) / $(1) )))
LOCAL_WORKERS ?= $(call workers,8)
CLUSTER_WORKERS ?= $(call workers,2)
OTHER_WORKERS ?= $(call workers,8)
SEED_WORKERS ?= $(shell echo $$(( $$(nproc) < 16 ? 1 : $$(nproc) / 16 )))
RUNS ?= 1
PYTEST_OPTIONS := --quiet --dist worksteal --durations 10 -p no:cacheprovider
PYTEST := scripts/on-cores others pytest $(PYTEST_OPTIONS)
LOCAL_TESTS := tests/local tests/test_verify.py
SEED_TESTS := tests/faults/test_seeds.py
UPGRADE_TESTS := tests/cluster/etcd/test_etcd_versions.py
# With `--jobs`, work that has no time limit takes what the other tests leave, on any core.
SPARE_TIME := chrt --idle 0
CARGO_TEST := cargo test --quiet --release --locked --workspace --exclude kestrel-python --no-fail-fast
# The store gives up on a peer that is silent for seconds, so its tests cannot wait for spare time.
STORE_TESTS := access:: files:: hostile:: network::
# Every source file is type-checked, but for those that are older than the check.
TYPED = $(filter-out $(file < scripts/untyped-files),$(shell find python bench -name '*.py' -o -name '*.pyi'))
GO := $(CURDIR)/scripts/with-retries go
# The versions of etcd that the tests of upgrades name.
ETCDS := $(addprefix $(BIN)/etcd-,3.5.16 3.5.37 3.6.18 3.7.5)

.PHONY: build demo demo-cluster demo-ray test test-rust test-local test-clusters test-upgrades test-seeds test-others fresh-cases faults ray-faults planted-bugs recipes peers docs lint lint-deploy format wheel lock build-tools cluster-tools test-tools

build: build-tools cluster-tools .venv/installed  ## Release build; leaves .venv/bin/kestrel
	VIRTUAL_ENV=$(CURDIR)/.venv maturin develop --release --locked
	python -m compileall -q python/kestrel

demo: build  ## Make the ledger dataset, run a job in one process, check it against brute force
	python -m kestrel.cli.demo

demo-cluster: build  ## The same on four nodes: start them, ingest, run, kill one, export, check, stop
	python -m kestrel.cli.demo --cluster

demo-ray: build test-tools $(BIN)/versitygw  ## S3 to S3 on a Ray that Kestrel did not start, with a worker killed
	python -m tests.lake.demo

test: test-rust test-local test-clusters test-upgrades test-seeds test-others recipes docs  ## Every test. `make --jobs test` runs these side by side

test-rust: build
	$(SPARE_TIME) $(CARGO_TEST) -- $(addprefix --skip ,$(STORE_TESTS))
	$(CARGO_TEST) -- $(STORE_TESTS)

test-local: build test-tools $(BIN)/versitygw
	PYTHONPATH=python lint-imports --no-cache --no-logo
	$(PYTEST) --numprocesses $(LOCAL_WORKERS) $(LOCAL_TESTS)

test-clusters: build test-tools $(BIN)/versitygw
	$(PYTEST) --numprocesses $(CLUSTER_WORKERS) tests/cluster --ignore=$(UPGRADE_TESTS)

test-upgrades: build $(ETCDS)
	$(PYTEST) $(UPGRADE_TESTS)

test-seeds: build test-tools
	scripts/on-cores seeds pytest $(PYTEST_OPTIONS) --numprocesses $(SEED_WORKERS) $(SEED_TESTS)

test-others: build test-tools $(BIN)/versitygw .venv-deploy/installed
	$(PYTEST) --numprocesses $(OTHER_WORKERS) $(addprefix --ignore=,$(LOCAL_TESTS) tests/cluster $(SEED_TESTS))

# A failure shows its input. The crates that are left out have no property tests.
fresh-cases: build  ## The property tests, on other cases than `make test` draws: RUNS=10 for ten times as many
	for run in $$(seq $(RUNS)); do seed=$$(od -An -N4 -tu4 /dev/urandom | tr -d ' '); echo "PROPTEST_RNG_SEED=$$seed"; \
		PROPTEST_RNG_SEED=$$seed $(CARGO_TEST) --exclude kestrel-scheduler --exclude kestrel-runtime || exit; done
	KESTREL_EXAMPLES=$$((25 * $(RUNS))) $(PYTEST) --numprocesses $(LOCAL_WORKERS) -m hypothesis $(LOCAL_TESTS)

faults: build test-tools $(if $(SEEDS)$(ONLY_FAULT),,fresh-cases)  ## The promise check, as root: MINUTES=60 of fresh seeds, or SEEDS=1-200
	python -m tests.faults campaign $(if $(MINUTES),--minutes $(MINUTES)) $(if $(SEEDS),--seeds $(SEEDS))

ray-faults: build test-tools $(BIN)/versitygw  ## The promise check of `knn --ray`, as root: SEEDS=1-100
	python -m tests.lake.faults $(or $(SEEDS),1-100)

planted-bugs: build test-tools  ## Show that the promise check catches the bugs planted in a scratch copy
	python -m tests.faults plant

# In a session of their own, as pytest's workers are, or the clusters' sessions would starve them.
recipes: build .venv-peers/installed  ## The recipes for other libraries, against those libraries
	PYTHONPATH=python setsid --wait scripts/on-cores others .venv-peers/bin/pytest --noconftest tests/recipes

peers: build .venv-peers/installed  ## Wall time beside Faiss, SciPy and pykdtree
	PYTHONPATH=python .venv-peers/bin/python bench/peers.py

docs: build .venv-docs/installed  ## The documentation site, in site/
	.venv-docs/bin/sphinx-build --quiet --fail-on-warning --builder html docs site

lint: build lint-deploy  ## Formatting, lints and types, without changing anything
	cargo fmt --all --check
	ruff format --check
	ruff check
	PYTHONPATH=python lint-imports --no-cache --no-logo
	mypy $(TYPED)
	python -m mypy.stubtest kestrel._native
	$(SPARE_TIME) cargo clippy --quiet --release --locked --workspace --all-targets -- -D warnings

# Ansible needs UTF-8, and streams that block.
lint-deploy: .venv-deploy/installed
	said=$$(PATH=$(CURDIR)/.venv-deploy/bin:$$PATH LC_ALL=C.UTF-8 ansible-lint --offline --profile production \
		--project-dir deploy/ansible deploy/ansible </dev/null 2>&1) || { echo "$$said"; exit 1; }

format: build-tools .venv/installed
	cargo fmt --all
	ruff format
	ruff check --fix

wheel: build-tools .venv/installed  ## A wheel in dist/ that installs without Rust
	maturin build --release --locked --strip --out dist

lock: .venv/installed  ## Pin the Python dependencies again, after a change to pyproject.toml
	uv pip compile --quiet --system-certs --universal --no-header --python-version 3.11 \
		--all-extras pyproject.toml --output-file requirements.lock
	for group in docs peers; do uv pip compile --quiet --system-certs --universal --no-header --no-annotate \
		--python-version 3.11 --group $$group --output-file requirements-$$group.lock; done
	uv pip compile --quiet --system-certs --python-platform linux --no-header --no-annotate \
		--python-version 3.11 deploy/ansible/requirements.txt --output-file requirements-deploy.lock

.venv-%/installed: requirements-%.lock | .venv/installed
	uv venv --quiet --allow-existing --python $(BIN)/python $(@D)
	uv pip sync --quiet --system-certs --compile-bytecode --python $(@D) $<
	touch $@

.venv/installed: requirements.lock | build-tools
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet $$(grep '^uv==' requirements.lock)
	uv pip install --quiet --system-certs --compile-bytecode --python .venv --requirement requirements.lock
	touch $@

# An S3 server whose conditional writes are atomic. Go 1.21 or later fetches the toolchain that it needs.
$(BIN)/versitygw: | .venv/installed
	@scripts/require go:golang-go
	GOBIN=$(CURDIR)/$(BIN) $(GO) install github.com/versity/versitygw/cmd/versitygw@v1.8.0

# Versions of etcd for the tests of upgrades. Its module has `replace` lines, which `go install` refuses.
$(BIN)/etcd-%: | .venv/installed
	@scripts/require go:golang-go
	cd $$(mktemp -d) && trap 'rm -r "$$PWD"' EXIT && go mod init etcd && $(GO) get go.etcd.io/etcd/server/v3@v$* \
		&& $(GO) build -o $(CURDIR)/$@ go.etcd.io/etcd/server/v3

build-tools:
	@scripts/require cc:build-essential protoc:protobuf-compiler $(PYTHON):python3
	@$(PYTHON) -c 'import ensurepip' 2>/dev/null || scripts/require :python3-venv
	@test -e /usr/include/google/protobuf/descriptor.proto -o ! -e /etc/debian_version || scripts/require :libprotobuf-dev
	@scripts/require-rust

cluster-tools:
	@scripts/require etcd:etcd-server etcdctl:etcd-client

test-tools:
	@scripts/require ip:iproute2 nft:nftables strace:strace mkfs.ext4:e2fsprogs chromium:chromium
