// Package upgrade follows the changelog's steps on a running cluster of the last release, and goes back.
// It builds that release from the repository's history.
package upgrade
