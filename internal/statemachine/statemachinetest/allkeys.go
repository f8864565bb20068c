package statemachinetest

import (
	"bytes"
	"fmt"

	"github.com/nerola/logvec/internal/statemachine"
)

// CheckAllKeys returns an error unless MarkAllKeysChanged makes machine write exactly expectedKeys, which is the
// result of all its calls of WriteChanges. A rebuild of the checkpoint store would lose a key that it omits.
func CheckAllKeys(machine statemachine.Machine, expectedKeys map[string][]byte) error {
	actualKeys := storedKeys{}
	machine.MarkAllKeysChanged()
	machine.WriteChanges(actualKeys)
	for key, expected := range expectedKeys {
		if actual, exists := actualKeys[key]; !exists || !bytes.Equal(actual, expected) {
			return fmt.Errorf("after MarkAllKeysChanged, key=%x has value=%x, expected %x", key, actual, expected)
		}
	}
	if len(actualKeys) != len(expectedKeys) {
		return fmt.Errorf("after MarkAllKeysChanged, key_count=%d, expected %d", len(actualKeys), len(expectedKeys))
	}
	return nil
}
