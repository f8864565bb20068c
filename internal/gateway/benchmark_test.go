package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/wire"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// createAgentBodies returns a write of recordCount records and a filtered query, as Python clients send them.
func createAgentBodies(recordCount int) (writeBody, queryBody []byte) {
	columns, queryVector := map[string][]any{}, make([]float64, 384)
	for index := range recordCount {
		vector := make([]float32, len(queryVector))
		for element := range vector {
			vector[element] = float32(rand.NormFloat64() / 20)
			queryVector[element] = float64(vector[element])
		}
		columns["ids"] = append(columns["ids"], fmt.Sprintf("record-%d", index))
		columns["embeddings"] = append(columns["embeddings"], wire.CastToBytes(vector))
		columns["documents"] = append(columns["documents"], strings.Repeat("some text ", 30))
		columns["metadatas"] = append(columns["metadatas"], map[string]any{"user_id": "user-1", "agent_id": "agent-1", "version": index, "score": 0.5})
	}
	writeBody, _ = json.Marshal(columns)
	queryBody, _ = json.Marshal(map[string]any{"query_embeddings": [][]float64{queryVector}, "where": map[string]any{"user_id": "user-1"}})
	return writeBody, queryBody
}

// BenchmarkRequest reports the CPU time of the whole process: a minimal client, both ends of the
// loopback socket, the gateway, the query service and an in-memory log. Run it with -cpu 1.
func BenchmarkRequest(b *testing.B) {
	loadBody, queryBody := createAgentBodies(60)
	writeBody, _ := createAgentBodies(4)
	for operation, body := range map[string][]byte{"query": queryBody, "upsert": writeBody} {
		b.Run(operation, func(b *testing.B) {
			s := startServer(b, Config{})
			path := s.createCollection(defaultDatabasePath)
			s.requireResponse(testAdminKey, "POST", path+"/add", string(loadBody), 201)
			var requestText bytes.Buffer
			requireNoError(b, s.createRequest(testAdminKey, "POST", path+"/"+operation, bytes.NewReader(body)).Write(&requestText))
			socket, _ := s.dialServer()
			reader := bufio.NewReaderSize(socket, 64<<10)
			b.ReportAllocs()
			startCPUTime := getProcessCPUTime(b)
			for b.Loop() {
				if _, err := socket.Write(requestText.Bytes()); err != nil {
					b.Fatal(err)
				}
				discardResponse(b, reader)
			}
			b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

func discardResponse(b *testing.B, reader *bufio.Reader) {
	contentLength := 0
	for line := []byte(nil); len(line) != len("\r\n"); {
		var err error
		if line, err = reader.ReadSlice('\n'); err != nil || (bytes.HasPrefix(line, []byte("HTTP/")) && !bytes.Contains(line, []byte("200"))) {
			b.Fatalf("line=%q err=%v", line, err)
		}
		if text, isLength := bytes.CutPrefix(line, []byte("Content-Length:")); isLength {
			contentLength, _ = strconv.Atoi(string(bytes.TrimSpace(text)))
		}
	}
	_, _ = reader.Discard(contentLength)
}

func BenchmarkGetEmbeddings(b *testing.B) {
	s := startServer(b, Config{})
	path := s.createCollection(defaultDatabasePath)
	loadBody, _ := createAgentBodies(10_000)
	s.requireResponse(testAdminKey, "POST", path+"/add", string(loadBody), 201)
	socket, _ := s.dialServer()
	reader := bufio.NewReaderSize(socket, 1<<20)
	for b.Loop() {
		requireNoError(b, s.createRequest(testAdminKey, "POST", path+"/get", strings.NewReader(`{"include":["embeddings"]}`)).Write(socket))
		discardResponse(b, reader)
	}
}
