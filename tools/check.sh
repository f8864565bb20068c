#!/usr/bin/env bash
# Lints the Go packages that differ from the merge base with $1, and tests them and their importers. `make check` calls it.
# Usage: check.sh BASE GOLANGCI_LINT [EXCLUDED_PACKAGE...]
set -euo pipefail
base=$1 golangci_lint=$2
shift 2

changed_paths=$(git diff --name-only "$(git merge-base "$base" HEAD)" && git ls-files --others --exclude-standard)
module=$(go list -m)
all_packages=$(go list ./...)
if grep -qx go.mod <<<"$changed_paths"; then
  changed_packages=$all_packages
else
  changed_packages=$(sed -E "s#/testdata/.*#/#; s#/[^/]*\$##; s#^#$module/#" <<<"$changed_paths" | grep -Fx "$all_packages" | sort -u || true)
fi

tested_packages=$module/test/docs$'\n'$module/test/layers
if [ -n "$changed_packages" ]; then
  # shellcheck disable=SC2086
  "$golangci_lint" run --allow-parallel-runners ${changed_packages//$module/.}
  # A test binary's dependencies include its own package and the imports of its tests.
  tested_packages+=$'\n'$(go list -test -f '{{range .Deps}}{{$.ImportPath}} {{.}}{{"\n"}}{{end}}' ./... |
    awk 'NR == FNR { is_changed[$1]; next } $2 in is_changed && sub(/\.test$/, "", $1) { print $1 }' <(echo "$changed_packages") -)
fi
# shellcheck disable=SC2046
go test -count=1 $(sort -u <<<"$tested_packages" | grep -Fxv "$(printf "$module/%s\n" "$@")")
