package router

import (
	"crypto/subtle"
	"errors"
)

// cutSecret checks for Config.Secret, and takes it off the client's name.
func (q *requestBody) cutSecret(secret string) error {
	if len(q.Client) < len(secret) || subtle.ConstantTimeCompare([]byte(q.Client[:len(secret)]), []byte(secret)) != 1 {
		return errors.New("this router takes queries only from the SQL gateway that it runs in: send SQL, with a token, to that")
	}
	q.Client = q.Client[len(secret):]
	return nil
}
