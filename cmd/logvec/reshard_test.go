package main

import (
	"testing"

	"github.com/spf13/cobra"
)

func TestReshardRequiresExactlyOneOfItsFlags(t *testing.T) {
	for _, test := range []struct {
		arguments []string
		isValid   bool
	}{
		{[]string{"--automatic"}, true}, {[]string{"--shards=4"}, true}, {nil, false}, {[]string{"--automatic", "--shards=4"}, false},
	} {
		command := &cobra.Command{}
		new(reshardFlags).addFlags(command)
		if err := command.ParseFlags(test.arguments); err != nil {
			t.Fatal(err)
		}
		if err := command.ValidateFlagGroups(); (err == nil) != test.isValid {
			t.Errorf("arguments=%v: error=%v, expected is_valid=%t", test.arguments, err, test.isValid)
		}
	}
}
