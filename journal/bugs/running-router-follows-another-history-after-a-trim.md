# A running router followed another history once the log was trimmed

It has the same root, fix and tests as [the restarted router](restarted-router-follows-another-history.md).
