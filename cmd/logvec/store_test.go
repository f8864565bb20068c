package main

import (
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/server"
)

func TestCommandsWithoutAClusterRefuseReorderedEndpoints(t *testing.T) {
	key := strings.Repeat("0123456789abcdef", 2)
	config := objectstore.S3Config{Bucket: defaultBucket, AccessKey: key, SecretKey: key}
	for range 2 {
		handler, err := server.Open(server.Config{DataDirectory: t.TempDir(), Bucket: defaultBucket, AccessKey: key, SecretKey: key})
		if err != nil {
			t.Fatal(err)
		}
		endpoint := httptest.NewServer(handler)
		t.Cleanup(func() {
			endpoint.Close()
			_ = handler.Close()
		})
		config.Endpoints = append(config.Endpoints, endpoint.URL)
	}
	store, err := objectstore.NewS3(config)
	for index := 0; index < 8 && err == nil; index++ {
		err = store.PutObject(t.Context(), fmt.Sprintf("segments/%d/blob", index), []byte("data"))
	}
	// Another cluster's keys sort first, and outnumber a sample.
	for index := 0; index < 260 && err == nil; index++ {
		err = store.PutObject(t.Context(), fmt.Sprint("another/", index), []byte("data"))
	}
	// A cluster with a nested prefix selects its endpoints by shorter keys.
	for index := 0; index < 8 && err == nil; index++ {
		for _, prefix := range []string{"backups/drill/", "restore/drill/"} {
			err = errors.Join(err, objectstore.GetStripes(store)[0].PutObject(t.Context(), fmt.Sprint(prefix, "segments/", index), []byte("data")))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("LOGVEC_S3_ACCESS_KEY", key)
	t.Setenv("LOGVEC_S3_SECRET_KEY", key)
	if _, err := executeCommand(t, "backup", "list", "--s3-endpoints", strings.Join(config.Endpoints, ",")); err != nil {
		t.Errorf("original order: %v", err)
	}
	reordered := config.Endpoints[1] + "," + config.Endpoints[0]
	for _, arguments := range [][]string{
		{"backup", "list", "--s3-endpoints", reordered},
		{"restore", "--backup", "latest", "--from-s3-endpoints", reordered, "--data-dir", t.TempDir()},
	} {
		if _, err := executeCommand(t, arguments...); !strings.Contains(fmt.Sprint(err), "is reordered") {
			t.Errorf("arguments=%q: error=%v, expected a refusal of the order", arguments, err)
		}
	}

	// With both identity records, the first endpoint is a copy of the whole store.
	for index, expected := range []string{"was created with 2", "<nil>"} {
		record, err := wire.EncodeDocument(1, map[string]any{"cluster_id": "id", "endpoint_index": index, "endpoint_count": 2})
		if err := errors.Join(err, objectstore.GetStripes(store)[0].PutObject(t.Context(), fmt.Sprintf("identity/endpoints/%04d", index), record)); err != nil {
			t.Fatal(err)
		}
		if _, err := executeCommand(t, "backup", "list", "--s3-endpoints", config.Endpoints[0]); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("record_count=%d: error=%v, expected %q", index+1, err, expected)
		}
		_, err = executeCommand(t, "backup", "list", "--s3-endpoints", config.Endpoints[0]+","+config.Endpoints[0])
		if expected := []string{"is repeated", "<nil>"}[index]; !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("record_count=%d with a repeated endpoint: error=%v, expected %q", index+1, err, expected)
		}
		if _, err := executeCommand(t, "backup", "list", "--s3-endpoints", strings.Join(config.Endpoints, ",")); err != nil {
			t.Errorf("the second endpoint lacks only its identity record: %v", err)
		}
	}
}
