package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestLoggerDoesNotWaitForStandardError(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = reader.Close(), writer.Close() }()
	original, role := os.Stderr, roleProcess{dataDirectory: t.TempDir(), logLevel: "info", logFormat: "text"}
	os.Stderr = writer
	err = role.prepareEnvironment("log")
	if os.Stderr = original; err != nil {
		t.Fatal(err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		role.logger.Info(strings.Repeat("x", 2<<20))
	}()
	select {
	case <-done:
	case <-time.After(30 * time.Second):
		t.Fatal("the logger blocks on a full pipe")
	}
}

func TestLoggerRedactsNamesInErrors(t *testing.T) {
	output, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = output.Close() }()
	original, role := os.Stderr, roleProcess{dataDirectory: t.TempDir(), logLevel: "info", logFormat: "json"}
	os.Stderr = output
	err = role.prepareEnvironment("log")
	os.Stderr = original
	if err != nil {
		t.Fatal(err)
	}
	role.logger.Warn("lookup failed", "error", errors.New("no Tenant [acme]"))
	role.logWriter.FlushLines()
	text, err := os.ReadFile(output.Name())
	if err != nil || !strings.Contains(string(text), "no Tenant [redacted]") {
		t.Errorf("log=%s, error=%v", text, err)
	}
}
