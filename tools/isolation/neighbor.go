package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"time"
)

// The neighbor sends neighborRate requests per second in an open loop. Half are queries, and half writes.
const neighborRate, neighborRecordCount = 400, 1000

// measureNeighbor runs the neighbor in its own process, so that its latency omits the sender's goroutines and garbage.
func measureNeighbor(ctx context.Context, neighbor *tenant) (observed summary, _ error) {
	description, err := json.Marshal(neighbor)
	if err != nil {
		return observed, err
	}
	command := exec.CommandContext(ctx, "taskset", "-c", *neighborCores, os.Args[0], "-neighbor", "-duration", duration.String())
	command.Stdin, command.Stderr = bytes.NewReader(description), os.Stderr
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &observed)
	}
	return observed, err
}

func runNeighbor(ctx context.Context) error {
	var neighbor tenant
	if err := json.NewDecoder(os.Stdin).Decode(&neighbor); err != nil {
		return err
	}
	var responses recorder
	var requests sync.WaitGroup
	for sendTime, endTime := time.Now(), time.Now().Add(*duration); sendTime.Before(endTime); {
		time.Sleep(time.Until(sendTime))
		scheduledTime, vectors := sendTime, [][]float32{generateVector()}
		sent := newPost(neighbor.CollectionPath+"/query", object{"query_embeddings": vectors})
		if rand.IntN(2) == 0 {
			sent = newPost(neighbor.CollectionPath+"/upsert", object{"ids": []string{fmt.Sprint(rand.IntN(neighborRecordCount))}, "embeddings": vectors})
		}
		requests.Go(func() { responses.recordResponse(scheduledTime, neighbor.sendRequest(ctx, sent, io.Discard)) })
		sendTime = sendTime.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / neighborRate))
	}
	requests.Wait()
	return json.NewEncoder(os.Stdout).Encode(responses.createSummary())
}
