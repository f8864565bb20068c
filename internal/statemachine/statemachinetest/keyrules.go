package statemachinetest

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// KeyEffect is what an event does to the checkpoint keys of one type.
type KeyEffect string

// The effects. Removed leaves no key of the type.
const (
	Unchanged KeyEffect = "unchanged"
	Changed   KeyEffect = "changed"
	Removed   KeyEffect = "removed"
)

// ReadAllKeys returns the whole checkpoint of machine.
func ReadAllKeys(machine statemachine.Machine) map[string][]byte {
	keys := storedKeys{}
	machine.MarkAllKeysChanged()
	machine.WriteChanges(keys)
	return keys
}

// EditKeys loads keys into the empty machine, calls edit, and returns the resulting checkpoint.
func EditKeys(t *testing.T, machine statemachine.Machine, keys map[string][]byte, edit func()) map[string][]byte {
	t.Helper()
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if err := machine.LoadKey([]byte(key), keys[key]); err != nil {
			t.Fatal(err)
		}
	}
	if err := machine.FinishLoad(); err != nil {
		t.Fatal(err)
	}
	edit()
	edited := storedKeys(maps.Clone(keys))
	machine.WriteChanges(edited)
	return edited
}

func selectKeyType(keys map[string][]byte, keyType byte) map[string][]byte {
	selected := maps.Clone(keys)
	maps.DeleteFunc(selected, func(key string, _ []byte) bool { return key[0] != keyType })
	return selected
}

// RequireKeyRules fails t unless exactly the key types that emptyMachine has registered have rules and a key in sample.
func RequireKeyRules[Rules any](t *testing.T, emptyMachine statemachine.Machine, rulesByKeyType map[byte]Rules, sample map[string][]byte) {
	t.Helper()
	for number := range math.MaxUint8 + 1 {
		keyType := byte(number)
		isRegistered := errcode.GetCode(emptyMachine.LoadKey([]byte{keyType}, nil)) != errcode.NewerFormat
		_, hasRules := rulesByKeyType[keyType]
		if hasSample := len(selectKeyType(sample, keyType)) > 0; hasRules != isRegistered || hasSample != isRegistered {
			t.Errorf("key_type=%d: is_registered=%t, has_rules=%t, has_sample=%t", keyType, isRegistered, hasRules, hasSample)
		}
	}
}

// RequireKeyEffects fails t unless each key type differs between before and after as getExpected selects from its rules.
func RequireKeyEffects[Rules any](
	t *testing.T, rulesByKeyType map[byte]Rules, before, after map[string][]byte, getExpected func(Rules) KeyEffect,
) {
	t.Helper()
	for keyType, rules := range rulesByKeyType {
		earlier, later, effect := selectKeyType(before, keyType), selectKeyType(after, keyType), Changed
		if maps.EqualFunc(earlier, later, bytes.Equal) {
			effect = Unchanged
		} else if len(later) == 0 {
			effect = Removed
		}
		if expected := getExpected(rules); effect != expected {
			t.Errorf("key_type=%d is %s, expected %s", keyType, effect, expected)
		}
	}
}
