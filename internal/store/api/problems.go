package api

import (
	"context"
	"net/http"
	"net/url"

	"github.com/tidemark/tidemark/internal/store/log/history"
)

// problemsPath is where other members ask the sequencing one for [API.problemsHere].
const problemsPath = "/problems"

// problems says, by server, why replicas of a segment are not loaded. It adds
// detail to a reply that is right without it, so a failure gives none.
func (a *API) problems(ctx context.Context, ref history.Ref) (byServer map[string]string) {
	reign := a.Peers.Reign()
	if reign.Self || reign.Leader == "" {
		return a.problemsHere(ref)
	}
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	query := url.Values{"table": {ref.Table}, "segment": {ref.Name}}
	_ = a.Peers.Call(ctx, reign.Leader, http.MethodGet, problemsPath+"?"+query.Encode(), nil, &byServer)
	return byServer
}

func (a *API) problemsHere(ref history.Ref) map[string]string {
	byServer := map[string]string{}
	_, head := a.History.Head()
	if head == nil {
		return byServer
	}
	s, _ := head.Table(ref.Table).Lookup(ref.Name)
	for _, id := range s.Offline {
		server, _ := head.Server(id)
		byServer[server.Name] = a.Roster.Problem(id, s.ID)
	}
	return byServer
}

func (a *API) serveProblems(c call) error {
	return c.reply(a.problemsHere(history.Ref{Table: c.query.Get("table"), Name: c.query.Get("segment")}))
}
