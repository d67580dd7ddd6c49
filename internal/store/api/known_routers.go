package api

import "context"

// RouterURLs returns the addresses of the routers that any member in reach knows. One member's
// own list will not do: routers need not dial every member, least of all one that has moved.
func RouterURLs(ctx context.Context, cfg Config) (urls []string) {
	for _, f := range mergeFollowers((&API{Config: cfg}).reports(ctx)) {
		if f.URL != "" {
			urls = append(urls, f.URL)
		}
	}
	return urls
}
