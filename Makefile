# Tools are installed below TOOLS, outside the system. docs/internals/testing.md describes the targets.
TOOLS ?= .tools
GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := $(abspath $(TOOLS))/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
SEAWEEDFS_VERSION := 4.18
SEAWEEDFS := $(abspath $(TOOLS))/seaweedfs-$(SEAWEEDFS_VERSION)
# The fixtures in test/e2e/testdata cover every release. The upgrade tests also run the last one, and one below the version floor.
PREVIOUS_RELEASE := 8c53c575
BELOW_FLOOR_RELEASE := 7af6b8b
# A shallow clone or an archive lacks these commits.
RELEASES := $(foreach commit,$(PREVIOUS_RELEASE) $(BELOW_FLOOR_RELEASE),$(shell git cat-file -e $(commit) 2>/dev/null && echo $(commit)))
RELEASE_PREFIX := $(abspath $(TOOLS))/logvec-
PYTHON_BIN := $(abspath $(TOOLS))/python/bin
PYTHON_READY := $(TOOLS)/python/installed
NODE_READY := examples/javascript/node_modules/.package-lock.json
TYPESCRIPT_READY := clients/typescript/node_modules/.package-lock.json
NPM := $(shell command -v npm)
PYTEST := LOGVEC_BINARY=$(abspath bin/logvec) $(PYTHON_BIN)/pytest
# A failed test of test/chaos keeps its nodes' logs, metrics and stacks here.
export CHAOS_ARTIFACTS ?= $(abspath $(TOOLS))/failures
GO_MODULES := $(dir go.mod $(wildcard tools/*/go.mod internal/*/*/*/go.mod))

# Each stage uses several cores, so small machines run one at a time.
JOBS ?= $(shell expr $$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) / 8 + 1)
OUTPUT_SYNC := $(if $(filter output-sync,$(.FEATURES)),--output-sync=target)
# Go disables cgo, which the race detector needs, if it finds no C compiler.
RACE ?= $(if $(filter 1,$(shell go env CGO_ENABLED)),-race)
# Go 1.26's race detector crashes when two threads fire timers of one synctest bubble (journal/decisions/simulation.md).
RACE_TOOLCHAIN ?= go1.27.3
# The real-time stages have wall-clock timeouts, so they run after the stages that saturate every core. In each
# list, the longest stages come first.
CPU_BOUND_STAGES := test-go lint-go test-simulation lint-python lint-typescript build-releases
REAL_TIME_STAGES := test-real-time test-clients test-packages test-examples test-s3
# Each of these starts enough clusters for every core, so they run in series.
FINAL_STAGES := test-history test-clock-skew test-upgrades test-reproductions
STAGES := $(CPU_BOUND_STAGES) $(REAL_TIME_STAGES) $(FINAL_STAGES)
STAGE_FLAGS := --no-print-directory --jobs=$(JOBS) $(if $(filter-out 1,$(JOBS)),$(OUTPUT_SYNC))
REAL_TIME_PACKAGES := test/chaos test/e2e test/isolation
GO_WITH_RACE := $(if $(RACE),GOTOOLCHAIN=$(RACE_TOOLCHAIN)) go
GO_TEST := $(GO_WITH_RACE) test -count=1 $(RACE) -timeout 60m

.PHONY: build test test-known-issues check lint test-mutations fuzz $(STAGES)

build:
	CGO_ENABLED=0 go build -ldflags "-X github.com/nerola/logvec/internal/platform/version.Commit=$$(git describe --always --dirty --abbrev=40 --exclude '*' 2>/dev/null)" -o bin/logvec ./cmd/logvec

test:
	@echo "Running $(STAGES), $(JOBS) at a time."
	@$(MAKE) $(STAGE_FLAGS) $(CPU_BOUND_STAGES:%=time-%); status=$$?; $(MAKE) $(STAGE_FLAGS) $(REAL_TIME_STAGES:%=time-%) || status=1; \
		for stage in $(FINAL_STAGES); do $(MAKE) $(STAGE_FLAGS) time-$$stage || status=1; done; exit $$status

time-%:
	@start=$$(date +%s); $(MAKE) --no-print-directory --assume-old=build $*; status=$$?; \
		echo "Stage $* ended with status $$status after $$(($$(date +%s) - start)) s."; exit $$status

# These stages run in separate make processes, which must not build a shared prerequisite concurrently.
time-test-clients time-test-packages time-test-examples time-test-s3 time-test-history time-test-reproductions time-test-known-issues: build $(PYTHON_READY)

BASE ?= main
check: $(GOLANGCI_LINT) lint-python
	tools/check.sh $(BASE) $(GOLANGCI_LINT) $(REAL_TIME_PACKAGES) test/simulation
	go test -count=1 ./test/simulation -run '^TestSimulation$$|Mutation' -seed-count 20

lint: lint-go lint-python lint-typescript

lint-go: $(GOLANGCI_LINT)
	set -e; for module in $(GO_MODULES); do (cd $$module && go vet ./... && $(GOLANGCI_LINT) run --allow-parallel-runners ./...); done

lint-python: $(PYTHON_READY)
	$(PYTHON_BIN)/ruff check .
	$(PYTHON_BIN)/ruff format --check .
	$(PYTHON_BIN)/mypy

lint-typescript: $(if $(NPM),$(TYPESCRIPT_READY))
	$(if $(NPM),npm run --prefix clients/typescript lint && npm run --prefix clients/typescript build,@echo "The TypeScript client is skipped: npm is not in PATH.")

# With the race detector, the ranking tests omit their large cases.
test-go:
	$(if $(RACE),,@echo "The race detector is off: it needs a C compiler.")
	$(GO_WITH_RACE) build $(RACE) ./...
	$(MAKE) $(STAGE_FLAGS) $(GO_TEST_PARTS)
	go test -C tools/historycheck -count=1 ./...
	$(if $(RACE),go test -count=1 ./internal/engine/table -run '^Test(SearchRanksRowsThatFloat32CannotDistinguish|EqualDistancesAreInInsertionOrder)$$')

# The tests of one package mostly run in series. So the slowest packages run in four processes, by the first letter of a test.
SLOW_PACKAGES := $(addprefix internal/,backup engine/index engine/table log/lognode log/multiraft node query state/catalog state/shard)
GO_TEST_PARTS := test-go-other-packages test-go-letters-A-E test-go-letters-F-Q test-go-letters-R test-go-other-letters
test-go-other-packages:
	$(GO_TEST) $(filter-out $(addprefix %/,$(REAL_TIME_PACKAGES) $(SLOW_PACKAGES)),$(shell go list -e ./...))

test-go-letters-%:
	$(GO_TEST) $(addprefix ./,$(SLOW_PACKAGES)) -run '^Test[$*]'

test-go-other-letters:
	$(GO_TEST) $(addprefix ./,$(SLOW_PACKAGES)) -skip '^Test[A-R]'

test-real-time:
	$(if $(shell command -v chromium),,@echo "The browser test of the status page is skipped: chromium is not in PATH.")
	$(GO_TEST) $(addprefix ./,$(REAL_TIME_PACKAGES))

# No result of this run depends on a latency. A failure keeps its history and logs. The scripts of bugs use lower ports.
HISTORY_PORT ?= 10800
test-history: build $(PYTHON_READY)
ifeq ($(shell uname),Linux)
	go build -C tools/historycheck -o ../../bin/ .
	rm -rf $(CHAOS_ARTIFACTS)/history
	LOGVEC_BINARY=$(abspath bin/logvec) HISTORY_BINARY=$(abspath bin/historycheck) $(PYTHON_BIN)/python tools/historycheck/run_deployment.py \
		$(CHAOS_ARTIFACTS)/history --port $(HISTORY_PORT) --seconds 25 --reshard 8 --faults kill_log,pause_log,kill_all,rollback_log,kill_store \
		--cluster-flags="--servers 3 --pool-servers 0 --partition-rows 1500" \
		--recorder-flags="-blocks 20 -lanes 1x500,2x3000 -lane-rate 500 -lineage-rows 1000 -dimension 16 -delay 100ms"
	rm -rf $(CHAOS_ARTIFACTS)/history
else
	@echo "The history check is skipped: its fault injector needs Linux."
endif

test-clock-skew:
	go test -count=1 ./test/chaos -run '^TestFaultScheduleOnServers$$' -chaos.clock-skew \
		-chaos.faults clock-skew,kill-log,pause-log,kill-majority -chaos.rounds 8 -chaos.filler 2000

test-upgrades: build-releases
ifeq ($(words $(RELEASES)),2)
	go test -count=1 -timeout 20m ./test/chaos -run Upgrade \
		-chaos.previous-binary $(RELEASE_PREFIX)$(PREVIOUS_RELEASE) -chaos.below-floor-binary $(RELEASE_PREFIX)$(BELOW_FLOOR_RELEASE)
else
	@echo "Upgrade tests are skipped: the Git history lacks a released commit."
endif

build-releases: $(addprefix $(RELEASE_PREFIX),$(RELEASES))

# The race detector makes a seed about eight times slower, so test-go runs only a few.
SEED_COUNT ?= 400
test-simulation:
	go test -count=1 -timeout 0 ./test/simulation -run '^TestSimulation$$' -seed-count $(SEED_COUNT)
	go test -count=1 -timeout 0 ./test/simulation -run '^TestFailoverOnVirtualTime$$' -seed-count 8

test-mutations:
	go test -count=1 -timeout 0 -parallel 5 -v ./test/simulation -run 'MutationsAreDetected$$' -mutations -max-failures 1 $(MUTATION_FLAGS)

test-reproductions: build $(PYTHON_READY)
	$(PYTEST) test/reproductions -k "not test_known_issue"

test-known-issues: build $(PYTHON_READY)
	$(PYTEST) test/reproductions -k test_known_issue -ra

test-clients: build $(PYTHON_READY)
	$(PYTEST) --numprocesses $(JOBS) --dist worksteal test/conformance test/backpressure

test-packages: build $(PYTHON_READY) $(if $(NPM),$(TYPESCRIPT_READY))
	$(if $(NPM),npm run --prefix clients/typescript build)
	$(PYTEST) test/clients

test-examples: build $(PYTHON_READY) $(if $(NPM),$(NODE_READY))
	$(PYTEST) test/examples

test-s3: $(PYTHON_READY) $(if $(shell command -v micromamba),$(SEAWEEDFS)/bin/weed)
	PATH="$$PATH:$(SEAWEEDFS)/bin" $(PYTEST) test/seaweedfs

FUZZ_TIME ?= 20s
FUZZ_WORKERS ?= 2
fuzz:
	set -e; grep -rEo --include='*_test.go' '^func Fuzz[A-Za-z0-9]+' cmd internal | sed 's|/[^/]*:func | |' | while read -r package target; do \
		echo "$$package $$target"; \
		go test ./$$package -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 2s -parallel $(FUZZ_WORKERS); \
	done

$(GOLANGCI_LINT):
	GOBIN=$(dir $@) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

$(PYTHON_READY): test/requirements.txt test/constraints.txt examples/requirements.txt
	python3 -m venv $(TOOLS)/python
	$(PYTHON_BIN)/pip install --quiet --disable-pip-version-check --no-compile --requirement test/requirements.txt
	touch $@

# The optional packages are Chroma's own server.
$(NODE_READY): examples/javascript/package-lock.json
	npm ci --prefix examples/javascript --omit=optional --ignore-scripts --no-audit --no-fund

$(TYPESCRIPT_READY): clients/typescript/package-lock.json
	npm ci --prefix clients/typescript --ignore-scripts --no-audit --no-fund

$(RELEASE_PREFIX)%:
	mkdir -p $@.source && git archive $* | tar -x -C $@.source
	CGO_ENABLED=0 go build -C $@.source -buildvcs=false -ldflags "-X main.commit=$* -X github.com/nerola/logvec/internal/platform/version.Commit=$*" -o $@ ./cmd/logvec
	rm -r $@.source

$(SEAWEEDFS)/bin/weed:
	micromamba create --quiet --yes --prefix $(SEAWEEDFS) --override-channels --channel conda-forge seaweedfs=$(SEAWEEDFS_VERSION)
