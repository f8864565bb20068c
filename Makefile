# Tools are installed below TOOLS, outside the system.
TOOLS ?= .tools
GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := $(abspath $(TOOLS))/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
PYTHON_BIN := $(abspath $(TOOLS))/python/bin
PYTHON_READY := $(TOOLS)/python/installed
GO_MODULES := $(dir $(shell git ls-files 'go.mod' '*/go.mod' 2>/dev/null || echo go.mod))

.PHONY: build test lint test-go test-simulation test-mutations test-clients

build:
	CGO_ENABLED=0 go build -o bin/logvec ./cmd/logvec

test: lint test-go test-simulation test-clients

lint: $(GOLANGCI_LINT) $(PYTHON_READY)
	set -e; for module in $(GO_MODULES); do (cd $$module && go vet ./... && $(GOLANGCI_LINT) run --allow-parallel-runners ./...); done
	$(PYTHON_BIN)/ruff check .
	$(PYTHON_BIN)/ruff format --check .

test-go:
	go test -race -timeout 60m ./...

# The race detector makes a seed about eight times slower, so test-go runs only a few.
SEED_COUNT ?= 400
test-simulation:
	go test -count=1 -timeout 0 ./test/simulation -run '^TestSimulation$$' -seed-count $(SEED_COUNT)

test-mutations:
	go test -count=1 -timeout 0 -v ./test/simulation -run '^TestMutationsAreDetected$$' -mutations

test-clients: build $(PYTHON_READY)
	LOGVEC_BINARY=$(abspath bin/logvec) $(PYTHON_BIN)/pytest -q test/conformance

$(GOLANGCI_LINT):
	GOBIN=$(dir $@) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

$(PYTHON_READY): test/requirements.txt
	python3 -m venv $(TOOLS)/python
	$(PYTHON_BIN)/pip install --quiet --disable-pip-version-check --requirement test/requirements.txt
	touch $@
