package e2e

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/nerola/logvec/internal/tools/bench"
)

func TestBenchScenarioInjectsFaultsAndReportsPhases(t *testing.T) {
	t.Parallel()
	arguments := []string{
		"bench", "--scale=0.00005", "--rate=0.001", "--warmup=0", "--object-latency=none",
		"--scenario=2:pause=2,3:continue=2,3:load=4,6:kill=1,6:hot-tenant=1,7:mark,9:end",
	}
	if _, err := exec.LookPath("haproxy"); err == nil {
		arguments = append(arguments, "--haproxy=../../deploy/haproxy")
	}
	command := exec.CommandContext(t.Context(), binaryPath, arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	var report bench.Report
	if err == nil {
		err = json.Unmarshal(output, &report)
	}
	if err != nil || len(report.Phases) != 5 || len(report.Intervals) != 9 || report.AuditedKeyCount == 0 {
		t.Fatalf("error=%v phase_count=%d interval_count=%d audited_key_count=%d",
			err, len(report.Phases), len(report.Intervals), report.AuditedKeyCount)
	}
	initial, loaded, last := report.Phases[0], report.Phases[2], report.Phases[4]
	if loaded.OfferedRate < 2*initial.OfferedRate {
		t.Errorf("offered_rate=%g at load=4, and %g at load=1", loaded.OfferedRate, initial.OfferedRate)
	}
	if loaded.Nodes["log-1"] == nil || last.Nodes["log-1"] != nil {
		t.Errorf("samples before the kill of log-1: %v; after it: %v", loaded.Nodes, last.Nodes)
	}
	if initial.Latency["hot_write"] != nil || last.Latency["hot_write"] == nil {
		t.Error("expected the hot tenant's writes only after its event")
	}
}

func TestBenchMixedWorkloadChecksPlantedVectors(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), binaryPath, "bench", "mixed", "--distribution=planted",
		"--scale=0.00006", "--rate=0.05", "--warmup=0", "--duration=2s", "--object-latency=none", "--servers=3")
	command.Stderr = t.Output()
	output, err := command.Output()
	var report bench.Report
	if err == nil {
		err = json.Unmarshal(output, &report)
	}
	if err != nil || report.AuditedKeyCount != 6000 || report.Rates["write_records"] == 0 ||
		report.Recall["large"].FoundCount == 0 || report.Recall["large_filtered"].FoundCount == 0 {
		t.Fatalf("error=%v audited_key_count=%d rates=%v recall=%v", err, report.AuditedKeyCount, report.Rates, report.Recall)
	}
}
