package main

import (
	"os"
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
