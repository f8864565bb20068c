package objectstore

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"golang.org/x/time/rate"
)

// reloadInterval bounds the reads of files and the calls of credential services that refused requests cause.
const reloadInterval = time.Second

// credentialChain is the SDK's chain. That reads a profile's keys only when its configuration is loaded.
type credentialChain struct {
	region  string
	current atomic.Pointer[aws.CredentialsProvider]
	reloads rate.Sometimes
}

func (c *S3Config) createCredentialsProvider() (aws.CredentialsProvider, error) {
	if !c.UsesAWSCredentials {
		return credentials.NewStaticCredentialsProvider(c.AccessKey, c.SecretKey, ""), nil
	}
	chain := &credentialChain{region: c.Region, reloads: rate.Sometimes{Interval: reloadInterval}}
	return chain, chain.loadConfiguration()
}

func (c *credentialChain) loadConfiguration() error {
	loaded, err := awsconfig.LoadDefaultConfig(context.Background(), awsconfig.WithRegion(c.region))
	if err == nil {
		c.current.Store(&loaded.Credentials)
	}
	return err
}

// Retrieve implements aws.CredentialsProvider. A load during the rewrite of a profile finds no keys and selects a
// later source, so a failure loads the configuration again. A canceled call does not, because its provider may be slow.
func (c *credentialChain) Retrieve(ctx context.Context) (aws.Credentials, error) {
	retrieved, err := (*c.current.Load()).Retrieve(ctx)
	if err != nil && ctx.Err() == nil {
		c.Invalidate()
	}
	return retrieved, err
}

// Invalidate follows the store's refusal of the credentials, or a failure to retrieve them.
func (c *credentialChain) Invalidate() {
	c.reloads.Do(func() { _ = c.loadConfiguration() }) // The next call repeats a failed load.
}
