package main

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/node"
)

func TestCommandLineOverridesEnvironmentAndBothArePassedOn(t *testing.T) {
	t.Setenv("LOGVEC_FLUSH_AGE", "5s")
	t.Setenv("LOGVEC_WAL_BYTES", "1073741824")
	flags := newLogPolicyFlags(&node.LogConfig{})
	if err := flags.Parse([]string{"--flush-age=50ms"}); err != nil {
		t.Fatal(err)
	}
	if err := applyEnvironment(flags); err != nil {
		t.Fatal(err)
	}
	if arguments, expected := formatChangedFlags(flags), []string{"--flush-age=50ms", "--wal-bytes=1GiB"}; !slices.Equal(arguments, expected) {
		t.Fatalf("arguments = %v, expected %v", arguments, expected)
	}
	t.Setenv("LOGVEC_PURGE_AGE", "soon")
	if err := applyEnvironment(flags); err == nil || !strings.Contains(err.Error(), "LOGVEC_PURGE_AGE") {
		t.Fatalf("error = %v, expected the variable's name", err)
	}
}

func TestUnauthenticatedModesNeedLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, err := listenForClients(address, true); err == nil || !strings.Contains(err.Error(), "not a loopback address") {
			t.Errorf("listenForClients(%q) error = %v", address, err)
		}
	}
	listener, err := listenForClients("127.0.0.1:0", true)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
}

func TestPlainHTTPBeyondLoopbackNeedsItsFlag(t *testing.T) {
	t.Setenv("LOGVEC_ADMIN_KEY", strings.Repeat("k", 64))
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		// With NoAuth, a failure of this test binds no address either.
		query := queryFlags{httpAddress: address}
		query.config.Gateway.NoAuth = true
		for isAllowed, expected := range map[bool]string{false: "would take API keys in plain HTTP", true: "--no-auth"} {
			if _, err := query.createConfig(&roleProcess{allowsPlainHTTP: isAllowed}); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("address=%s is_allowed=%t: error=%v, expected %q", address, isAllowed, err, expected)
			}
		}
	}
	if err := checkPlainHTTP("127.0.0.1:0", false); err != nil {
		t.Errorf("error=%v on loopback, expected none", err)
	}
}

func FuzzByteSize(f *testing.F) {
	for _, text := range []string{"0", "1025", "2GiB", "-1", "9223372036854775807TiB", "GiB"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var size, parsedAgain byteSize
		if size.Set(text) == nil && (size < 0 || parsedAgain.Set(size.String()) != nil || parsedAgain != size) {
			t.Fatalf("%q parses as %d, which formats as %q", text, size, size.String())
		}
	})
}

func TestDirectoryOnCommandLineOverridesClusterInEnvironment(t *testing.T) {
	for _, variable := range []string{"SEEDS", "ENDPOINT", "ENDPOINTS", "S3_ENDPOINTS", "FROM_S3_ENDPOINTS", "DATA_DIR"} {
		t.Setenv("LOGVEC_"+variable, "production")
	}
	for _, test := range []struct{ commandLine, flagName, expected string }{
		{"backup delete --data-dir=restored", "seeds", "[]"},
		{"backup list --data-dir=restored", "s3-endpoints", "[]"},
		{"cluster drain --data-dir=restored", "seeds", "[]"},
		{"export --data-dir=restored", "seeds", "[]"},
		{"import --data-dir=restored", "endpoints", "[]"},
		{"restore --data-dir=restored", "s3-endpoints", "[]"},
		{"restore --from-data-dir=copy", "from-s3-endpoints", "[]"},
		{"bench --cluster-dir=restored", "endpoint", "[]"},
		{"export", "seeds", "[production]"},
		{"query --data-dir=cache", "seeds", "[production]"},
	} {
		command, arguments, err := newRootCommand().Find(strings.Fields(test.commandLine))
		if err = errors.Join(err, command.ParseFlags(arguments), applyEnvironment(command.Flags())); err != nil {
			t.Fatal(err)
		}
		if actual := command.Flag(test.flagName).Value.String(); actual != test.expected {
			t.Errorf("%+v: got %s", test, actual)
		}
	}
}

func executeCommandLine(t *testing.T, commandLine string) error {
	t.Chdir(t.TempDir())
	root := newRootCommand()
	root.SetArgs(strings.Fields(commandLine))
	return root.ExecuteContext(t.Context())
}

func TestStoreFlagsNeedTheirEndpoints(t *testing.T) {
	const restore = "restore --backup=1 --tenant=acme "
	for _, flag := range []string{"s3-prefix=other", "s3-bucket=other", "s3-region=other", "s3-aws-credentials"} {
		for _, prefix := range []string{
			restore + "--from-", restore + "--", "restore --backup=1 --from-data-dir=source --data-dir=restored --", "verify --", "export notes.jsonl --",
			"backup list --", "backup create --", "backup delete 1 --", "cluster accept-loss --offline --", "compactor --",
		} {
			expected := "needs " + prefix[strings.LastIndex(prefix, "--"):] + "s3-endpoints"
			if err := executeCommandLine(t, prefix+flag); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%s%s: error=%v, expected %q", prefix, flag, err, expected)
			}
		}
	}
	for _, flag := range []string{"--from-s3-endpoints", "--from-data-dir"} {
		if err := executeCommandLine(t, restore+flag+"="); err == nil || err.Error() != flag+" is empty" {
			t.Errorf("an empty %s has error=%v", flag, err)
		}
	}
	t.Setenv("LOGVEC_FROM_S3_PREFIX", "other")
	if err := executeCommandLine(t, restore); err == nil || !strings.Contains(err.Error(), "LOGVEC_FROM_S3_PREFIX needs") {
		t.Errorf("a prefix in the environment has error=%v", err)
	}
}

func TestDirectoryOnCommandLineOverridesBucketInEnvironment(t *testing.T) {
	t.Setenv("LOGVEC_S3_ENDPOINTS", "http://127.0.0.1:1")
	t.Setenv("LOGVEC_S3_BUCKET", "production")
	for commandLine, expected := range map[string]string{
		"backup list --data-dir=restored": defaultBucket, "backup list": "production",
		"restore --data-dir=restored --s3-endpoints=http://127.0.0.1:2": "production",
	} {
		command, arguments, err := newRootCommand().Find(strings.Fields(commandLine))
		if err = errors.Join(err, command.ParseFlags(arguments), applyEnvironment(command.Flags()), checkPrerequisites(command.Flags())); err != nil {
			t.Fatal(err)
		}
		if bucket := command.Flag("s3-bucket").Value.String(); bucket != expected {
			t.Errorf("%s: bucket=%s, expected %s", commandLine, bucket, expected)
		}
	}
}
