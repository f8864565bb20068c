package slottable

import "github.com/nerola/logvec/internal/platform/version"

// MinMoveVersion is the lowest version at which a move starts. Below it, a target can drop the idempotency keys that it
// imports. A move that an earlier release has started still ends at version.SlotMoves.
const MinMoveVersion = version.StateValidation
