package sim

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/world"
)

// The Go client moves to the leader, so other fault tests forward few changes. These have no id, and are sent once.
func TestAForwardedChangeIsMadeAtMostOnceAndNeverIfRefused(t *testing.T) {
	for name, lost := range map[string]func(from, to, leader, forwarder string) bool{
		"its calls are held up":   func(from, to, leader, forwarder string) bool { return from == forwarder && to == leader },
		"its replies are held up": func(from, to, leader, forwarder string) bool { return from == leader && to == forwarder },
		"the leader is cut off":   func(from, to, leader, _ string) bool { return (from == leader) != (to == leader) },
	} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
				store := w.Client("writer")
				before := testkit.Must(store.Apply(t.Context(), client.Change{Ops: []client.Op{{Op: client.OpServer, Server: "external", State: client.Up}}}))
				leader := slices.Index(w.Members, w.Leader())
				forwarder := (leader + 1) % len(w.Members)
				// Writers wait for the silent router, so the cut finds changes that are committed and not yet answered.
				defer w.Net.Isolate("router-0")()
				replies := make([]changeReply, 200)
				var writers sync.WaitGroup
				for i := range replies {
					if i == len(replies)/2 {
						time.AfterFunc(2500*time.Millisecond, w.Net.Cut(func(from, to string) bool {
							return lost(from, to, fmt.Sprint("store-", leader), fmt.Sprint("store-", forwarder))
						}))
					}
					// Sent again as a new change, an add would be refused, and a put made twice.
					op := fmt.Sprintf(`{"op":%q,"table":"t","segment":"%0200d","replicas":["external"]}`, [...]string{"add", "put"}[i%2], i)
					writers.Go(func() { replies[i] = postOnce(store.HTTP, store.URLs[forwarder], fmt.Sprint(i), op) })
					time.Sleep(2 * time.Millisecond)
				}
				writers.Wait()
				time.Sleep(10 * time.Second) // What the cut held up arrives.

				made, acknowledged := versionsByRequest(store.HTTP, store.URLs[forwarder], before), 0
				for i, reply := range replies {
					versions, want := made[fmt.Sprint(i)], []uint64(nil)
					if reply.Version != 0 {
						want = []uint64{reply.Version}
						acknowledged++
					}
					if !slices.Equal(versions, want) && (reply.Code != "unavailable" || len(versions) > 1) {
						t.Errorf("change %d got %+v, and is in versions %v", i, reply, versions)
					}
				}
				if acknowledged < len(replies)/2 {
					t.Errorf("only %d changes were acknowledged", acknowledged)
				}
			})
		})
	}
}

type changeReply struct {
	Version     uint64
	Code, Error string
}

func postOnce(web *http.Client, url, requestID, op string) (said changeReply) {
	request := testkit.Must(http.NewRequest(http.MethodPost, url+"/v1/changes", strings.NewReader(`{"ops":[`+op+`]}`)))
	request.Header.Set("X-Request-Id", requestID)
	reply := testkit.Must(web.Do(request))
	defer reply.Body.Close()
	testkit.Check(json.NewDecoder(reply.Body).Decode(&said))
	return said
}

func versionsByRequest(web *http.Client, url string, after uint64) map[string][]uint64 {
	reply := testkit.Must(web.Get(fmt.Sprint(url, "/v1/log?after=", after)))
	defer reply.Body.Close()
	versions := map[string][]uint64{}
	for lines := json.NewDecoder(reply.Body); lines.More(); {
		var line struct {
			Version   uint64
			RequestID string `json:"request_id"`
		}
		testkit.Check(lines.Decode(&line))
		versions[line.RequestID] = append(versions[line.RequestID], line.Version)
	}
	return versions
}
