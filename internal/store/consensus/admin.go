package consensus

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

const (
	listPath    = "/member/list"
	replacePath = "/member/replace"
	addPath     = "/member/add"
	removePath  = "/member/remove"
)

var errExternal = errors.New("this store uses an external etcd, whose members are managed with its own tools")

// Info is one member as another sees it.
type Info struct {
	Name string `json:"name"`
	Address
	State   string `json:"state"` // running, waiting, opening or unreachable.
	Leader  bool   `json:"leader"`
	Epoch   uint64 `json:"epoch"`
	Waiting string `json:"waiting,omitempty"` // Why it is not part of a working quorum.
}

type seatRequest struct {
	Name string `json:"name"`
	Address
}

// Handler serves [List], [Replace], [Add] and [Remove], each to its own role.
// Mount it at /member/, and serve it whether or not the member is ready.
func (m *Member) Handler() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, role netx.Role, h http.HandlerFunc) {
		if len(m.cfg.External) > 0 {
			h = func(w http.ResponseWriter, _ *http.Request) { httpx.Error(w, http.StatusConflict, errExternal) }
		}
		mux.Handle(pattern, m.cfg.Network.Guard(role, h))
	}
	handle("GET "+listPath, netx.Read, func(w http.ResponseWriter, r *http.Request) {
		httpx.JSON(w, http.StatusOK, m.list(r.Context()))
	})
	change := func(path string, do func(context.Context, seatRequest) error) {
		handle("POST "+path, netx.Write, func(w http.ResponseWriter, r *http.Request) {
			var req seatRequest
			if !httpx.Decode(w, r, 1<<16, &req) {
				return
			}
			if err := do(r.Context(), req); err != nil {
				httpx.Error(w, http.StatusConflict, err)
				return
			}
			httpx.JSON(w, http.StatusOK, req)
		})
	}
	change(replacePath, m.replace)
	change(addPath, func(ctx context.Context, req seatRequest) error { return m.resize(ctx, req, true) })
	change(removePath, func(ctx context.Context, req seatRequest) error { return m.resize(ctx, req, false) })
	return mux
}

// List asks the member at base for the state of every member.
func List(ctx context.Context, c *http.Client, base string) (all []Info, err error) {
	err = call(ctx, c, strings.TrimSuffix(base, "/")+listPath, nil, &all)
	return all, err
}

// Replace has the member at base give the seat of a stopped member to one of
// the same name at a new address. The old one can never take part again.
func Replace(ctx context.Context, c *http.Client, base, name string, to Address) error {
	return call(ctx, c, strings.TrimSuffix(base, "/")+replacePath, seatRequest{name, to}, new(seatRequest))
}

// Add has the member at base give a new seat to a member that is waiting at the
// address with an empty folder. It returns once that one has caught up.
func Add(ctx context.Context, c *http.Client, base, name string, at Address) error {
	return call(ctx, c, strings.TrimSuffix(base, "/")+addPath, seatRequest{name, at}, new(seatRequest))
}

// Remove has the member at base take away the seat of a member, running or not.
func Remove(ctx context.Context, c *http.Client, base, name string) error {
	return call(ctx, c, strings.TrimSuffix(base, "/")+removePath, seatRequest{Name: name}, new(seatRequest))
}

func (m *Member) list(ctx context.Context) (all []Info) {
	addresses := m.directory()
	for _, r := range m.survey(ctx) {
		all = append(all, Info{r.Name, addresses[r.Name], string(r.State), r.leads(), r.Epoch, r.Waiting})
	}
	return all
}
