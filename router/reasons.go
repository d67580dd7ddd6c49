package router

import (
	"net/http"

	"github.com/tidemark/tidemark/scatter"
)

// The refusals that are the router's own, beside scatter's.
const (
	overloaded                = scatter.Overloaded
	overQuota  scatter.Reason = "over_quota"
	tooLarge   scatter.Reason = "result_too_large"
	badResult  scatter.Reason = "bad_result"
	cancelled  scatter.Reason = "cancelled"
)

// shortage is what an overloaded router lacked for a query.
type shortage struct{ label, text string }

var (
	shortOfTime     = shortage{"time", "the router is overloaded, and this table or client has had its share of the time"}
	shortOfPlanners = shortage{"large_queries", "the router has more large queries of this table or client than it can plan"}
	shortOfPlaces   = shortage{"in_flight", "the router has as many queries of this table or client under way as --max-in-flight allows"}
	shortOfMemory   = shortage{"memory", "the router has no more of its --query-memory for this table or client"}

	shortOfMerges       = shortage{shortOfPlanners.label, "the router has more results of this table than it can merge"}
	shortOfClientPlaces = shortage{shortOfPlaces.label, "this client has as many queries under way as the router's --max-client-in-flight allows"}

	shortages = []shortage{shortOfTime, shortOfPlanners, shortOfPlaces, shortOfMemory}
)

func (j *job) refuseForLoad(short shortage) {
	j.router.metrics.shortages[short.label].Inc()
	j.scatter.Refuse(overloaded, short.text)
}

type refusal struct {
	code int
	text string
}

// refusals is the fixed set of reasons, as docs/router-api.md lists it.
var refusals = map[scatter.Reason]refusal{
	scatter.NotReady:     {http.StatusServiceUnavailable, "the router has not caught up with the store"},
	scatter.Behind:       {http.StatusServiceUnavailable, "min_version did not arrive within the timeout"},
	scatter.TooOld:       {http.StatusServiceUnavailable, "the router's view was last proved fresh longer ago than max_age_ms"},
	scatter.Incomplete:   {http.StatusServiceUnavailable, "some segments are missing, and allow_partial is not set"},
	scatter.NotFollowed:  {http.StatusServiceUnavailable, "this router follows only other tables"},
	scatter.UnknownTable: {http.StatusNotFound, "unknown table"},
	scatter.VersionGone:  {http.StatusGone, "the router does not hold that version; plan the whole query again"},
	scatter.NoLease:      {http.StatusServiceUnavailable, "the store has not leased that version"},
	scatter.Growing:      {http.StatusUnprocessableEntity, "the query names a version, and matches a growing segment, whose rows no version fixes"},
	scatter.Invalid:      {http.StatusBadRequest, "segments or exclude_servers do not fit that version"},
	scatter.Rejected:     {http.StatusUnprocessableEntity, "a server found fault with the query"},
	tooLarge:             {http.StatusUnprocessableEntity, "the answer would be too large"},
	cancelled:            {http.StatusUnprocessableEntity, "an operator cancelled the query"},
	badResult:            {http.StatusBadGateway, "a result is not JSON"},
	overloaded:           {http.StatusTooManyRequests, "the router is overloaded"},
	overQuota:            {http.StatusTooManyRequests, "the table is over its quota_qps on this router"},
}
