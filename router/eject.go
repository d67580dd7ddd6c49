package router

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// serveEject takes the store's order to stop holding up writers.
func (r *Router) serveEject(w http.ResponseWriter, request *http.Request) {
	lacks, err := strconv.ParseUint(request.URL.Query().Get(feedwire.LacksParam), 10, 64)
	if err != nil {
		httpx.Error(w, http.StatusBadRequest, fmt.Errorf("parameter %s is not a version", feedwire.LacksParam))
		return
	}
	r.feed.Eject(lacks)
	httpx.JSON(w, http.StatusOK, struct{}{})
}
