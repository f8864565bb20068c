package shardproto

import "github.com/nerola/logvec/internal/statemachine"

// ReadFinishedBefore takes Empty, and returns the highest DeleteIntent.FinishedBefore of each catalog.
const ReadFinishedBefore statemachine.Kind = 65
