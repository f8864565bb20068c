package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	standardjson "encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bytedance/sonic"
	goccyjson "github.com/goccy/go-json"
	"github.com/valyala/fasthttp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const floorBodySize = 8 << 10

// measureDiskFloor times write+fdatasync on a temporary file, first appending and then
// overwriting the same blocks, for 3 write sizes.
func measureDiskFloor(arguments []string) error {
	flags := flag.NewFlagSet("floor-disk", flag.ExitOnError)
	directory := flags.String("directory", os.TempDir(), "directory of the temporary file (2 GiB)")
	_ = flags.Parse(arguments)
	file, err := os.CreateTemp(*directory, "peerbench-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	defer func() { _ = file.Close() }()
	for _, test := range []struct{ writeSize, writeCount int }{{8 << 10, 2000}, {1 << 20, 500}, {64 << 20, 32}} {
		if err := file.Truncate(0); err != nil {
			return err
		}
		buffer := make([]byte, test.writeSize)
		cryptorand.Read(buffer)
		for _, mode := range []string{"append", "overwrite"} {
			latencies := make([]time.Duration, test.writeCount)
			start := time.Now()
			for index := range latencies {
				writeStart := time.Now()
				if _, err := file.WriteAt(buffer, int64(index)*int64(test.writeSize)); err != nil {
					return err
				}
				if err := syscall.Fdatasync(int(file.Fd())); err != nil {
					return fmt.Errorf("fdatasync %s: %w", file.Name(), err)
				}
				latencies[index] = time.Since(writeStart)
			}
			printReport("floor_disk", reportFields{
				"mode": mode, "write_bytes": test.writeSize, "mib_per_s": float64(test.writeSize*test.writeCount) / (1 << 20) / time.Since(start).Seconds(),
				"p50_ms": computePercentileMs(latencies, 0.5), "p99_ms": computePercentileMs(latencies, 0.99),
			})
		}
	}
	return nil
}

// measureJSONFloor reports the median over 5 rounds of the time to parse one 384-float array into
// a reused []float32. Float64 text is what Python and JavaScript clients produce.
func measureJSONFloor([]string) error {
	const vectorCount, parseCount = 256, 10000
	random := rand.New(rand.NewPCG(5, 5))
	inputs := map[string][][]byte{}
	for range vectorCount {
		vector := generateUnitVector(random)
		widened := make([]float64, len(vector))
		for index, value := range vector {
			widened[index] = float64(value)
		}
		for format, value := range map[string]any{"float32": vector, "float64": widened} {
			text, err := standardjson.Marshal(value)
			if err != nil {
				return err
			}
			inputs[format] = append(inputs[format], text)
		}
	}
	parsers := map[string]func([]byte, any) error{"encoding/json": standardjson.Unmarshal, "goccy/go-json": goccyjson.Unmarshal, "bytedance/sonic": sonic.Unmarshal}
	for format, texts := range inputs {
		for name, parseJSON := range parsers {
			rounds := make([]time.Duration, 5)
			vector := make([]float32, 0, dimensionCount)
			for round := range rounds {
				start := time.Now()
				for index := range parseCount {
					if err := parseJSON(texts[index%vectorCount], &vector); err != nil {
						return fmt.Errorf("parser %s: %w", name, err)
					}
				}
				rounds[round] = time.Since(start) / parseCount
			}
			printReport("floor_json", reportFields{"parser": name, "format": format, "input_bytes": len(texts[0]),
				"microseconds": 1000 * computePercentileMs(rounds, 0.5), "sonic_native": sonic.APIKind == sonic.UseSonicJSON})
		}
	}
	return nil
}

// runFloorServer serves a handler on loopback that reads the request body and replies with 2 bytes.
func runFloorServer(arguments []string) error {
	flags := flag.NewFlagSet("floor-server", flag.ExitOnError)
	protocol := flags.String("protocol", "", "nethttp, fasthttp or grpc")
	port := flags.Int("port", 0, "loopback TCP port")
	_ = flags.Parse(arguments)
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", *port))
	if err != nil {
		return err
	}
	reply := []byte("{}")
	switch *protocol {
	case "nethttp":
		buffers := sync.Pool{New: func() any { return new([floorBodySize]byte) }}
		return http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			buffer := buffers.Get().(*[floorBodySize]byte)
			defer buffers.Put(buffer)
			if _, err := io.ReadFull(request.Body, buffer[:]); err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
				return
			}
			_, _ = writer.Write(reply)
		}))
	case "fasthttp":
		return fasthttp.Serve(listener, func(request *fasthttp.RequestCtx) {
			if len(request.PostBody()) != floorBodySize {
				request.SetStatusCode(http.StatusBadRequest)
			}
			_, _ = request.Write(reply)
		})
	case "grpc":
		server := grpc.NewServer()
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "floor.Floor", HandlerType: (*any)(nil), Methods: []grpc.MethodDesc{{
			MethodName: "Send",
			Handler: func(_ any, _ context.Context, decodeRequest func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				return wrapperspb.Bytes(reply), decodeRequest(new(wrapperspb.BytesValue))
			},
		}}}, struct{}{})
		return server.Serve(listener)
	}
	return fmt.Errorf("-protocol=%q: expected nethttp, fasthttp or grpc", *protocol)
}

// measureRPCFloor sends 8 KiB requests to a floor-server from 64 workers and reports CPU per request.
func measureRPCFloor(arguments []string) error {
	flags := flag.NewFlagSet("floor-rpc", flag.ExitOnError)
	protocol := flags.String("protocol", "", "nethttp, fasthttp or grpc; selects the client library")
	port := flags.Int("port", 0, "loopback TCP port of the floor-server")
	requestCount := flags.Int("requests", 500000, "request count")
	rate := flags.Float64("rate", 0, "requests per second; 0 selects a closed loop")
	var serverPIDs pidList
	flags.Var(&serverPIDs, "pids", "process id of the floor-server")
	_ = flags.Parse(arguments)
	if *port == 0 {
		return errors.New("-port is required")
	}
	const workerCount = 64
	address := fmt.Sprintf("127.0.0.1:%d", *port)
	url, body := "http://"+address+"/", slices.Repeat([]byte("x"), floorBodySize)
	var sendRequest func(index int) error
	switch *protocol {
	case "nethttp":
		client := createHTTPClient(workerCount)
		sendRequest = func(int) error {
			response, err := client.Post(url, "application/json", bytes.NewReader(body))
			if err != nil {
				return err
			}
			defer func() { _ = response.Body.Close() }()
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("POST %s: status %d", url, response.StatusCode)
			}
			_, err = io.Copy(io.Discard, response.Body)
			return err
		}
	case "fasthttp":
		client := &fasthttp.HostClient{Addr: address, MaxConns: workerCount, WriteBufferSize: 32 << 10}
		sendRequest = func(int) error {
			request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
			defer fasthttp.ReleaseRequest(request)
			defer fasthttp.ReleaseResponse(response)
			request.SetRequestURI(url)
			request.Header.SetMethod(http.MethodPost)
			request.SetBodyRaw(body)
			if err := client.Do(request, response); err != nil {
				return err
			}
			if response.StatusCode() != http.StatusOK {
				return fmt.Errorf("POST %s: status %d", url, response.StatusCode())
			}
			return nil
		}
	case "grpc":
		connections := make([]*grpc.ClientConn, 4)
		for index := range connections {
			var err error
			if connections[index], err = grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()); err != nil {
				return err
			}
		}
		sendRequest = func(index int) error {
			return connections[index%len(connections)].Invoke(context.Background(), "/floor.Floor/Send", wrapperspb.Bytes(body), new(wrapperspb.BytesValue))
		}
	default:
		return fmt.Errorf("-protocol=%q: expected nethttp, fasthttp or grpc", *protocol)
	}
	serverCPUStart, clientCPUStart, start := readCPUSeconds(serverPIDs), readOwnCPUSeconds(), time.Now()
	successCount, err := runTasks(*requestCount, workerCount, time.Minute, func(index int) error {
		if *rate > 0 {
			time.Sleep(time.Until(start.Add(time.Duration(float64(index) / *rate * 1e9))))
		}
		return sendRequest(index)
	})
	printReport("floor_rpc", reportFields{
		"protocol": *protocol, "offered_per_s": *rate, "requests_per_s": float64(successCount) / time.Since(start).Seconds(),
		"server_cpu_us": 1e6 * (readCPUSeconds(serverPIDs) - serverCPUStart) / float64(successCount),
		"client_cpu_us": 1e6 * (readOwnCPUSeconds() - clientCPUStart) / float64(successCount),
	})
	return err
}
