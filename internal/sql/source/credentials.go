package source

import (
	"cmp"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// credentialsIn takes keys from the environment, or else a role that the environment names, or else keys from AWS's file. With none it is anonymous.
func credentialsIn(region string) (*credentials.Credentials, error) {
	tokenFile := os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE")
	if tokenFile == "" || os.Getenv("AWS_ACCESS_KEY_ID") != "" {
		return credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)}), nil
	}
	// A role is not in the chain, which would hide why it was denied and go on with no name.
	sts := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), os.Getenv("AWS_ENDPOINT_URL"), "https://sts."+cmp.Or(region, "us-east-1")+".amazonaws.com")
	return credentials.NewKubernetesIdentity(sts, credentials.WithWebIdentityTokenFile(tokenFile), func(role *credentials.STSWebIdentity) {
		role.RoleARN = os.Getenv("AWS_ROLE_ARN")
	})
}
