// Package sim tests the whole store in simulated time, against a model of which disks hold which rows. See README.md.
package sim
