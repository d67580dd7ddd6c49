# alerts.md says what to do about each alert. The tests make every one
# fire on a real fault, so a new rule needs a new fault there.
#
# Rules over a whole cluster name the labels that they keep, so targets may have any
# others, such as pod or node. To watch several clusters, give each one's targets
# their own value of `cluster` or `namespace`.
groups:
  - name: tidemark-answers
    rules:
      - alert: TidemarkIncompleteAnswers
        expr: |
          sum by (cluster, namespace) (
            increase(tidemark_router_answers_total{status!="complete", reason=~"|incomplete"}[2m])) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Queries are partial, or refused because they would be.
          action: Run `tidemark why`.

      - alert: TidemarkSegmentsUnavailable
        expr: max by (cluster, namespace) (tidemark_store_unavailable_segments and tidemark_store_ready == 1) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments have no online replica."
          action: Run `tidemark status`, then `tidemark where TABLE SEGMENT`.

      - alert: TidemarkTableBehind
        expr: time() - min by (cluster, namespace, table) (tidemark_store_table_behind_since_seconds) > 60
        for: 4m
        labels: {severity: warning}
        annotations:
          summary: "Table {{ $labels.table }} has been behind its folder or stream for some minutes."
          action: Run `tidemark status`, which says since when and why.

      - alert: TidemarkDateBehind
        expr: max by (cluster, namespace) (tidemark_store_date_behind_seconds) > 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The store's own date is {{ $value | humanizeDuration }} behind its leader's, so retention keeps data that much longer."
          action: If the leader's clock is wrong, mend it. Otherwise run `tidemark date set TIME`.

      - alert: TidemarkSegmentsShort
        expr: max by (cluster, namespace) (tidemark_store_short_segments and tidemark_store_ready == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} segments have fewer usable replicas than they should."
          action: Run `tidemark status`. Bring the server back, or give them other servers.

      - alert: TidemarkServerDiskLow
        expr: max by (cluster, namespace, server) (tidemark_store_server_disk_free_bytes < tidemark_store_server_disk_keep_free_bytes)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} has only {{ $value | humanize1024 }}B free, and is passed over for new replicas."
          action: Make room on its disk, or add a server and drain this one.

      - alert: TidemarkQueriesShed
        expr: sum without (endpoint, exported_endpoint) (increase(tidemark_router_answers_total{reason=~"overloaded|over_quota"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses queries as {{ $labels.reason }}."
          action: Add routers, or raise the table's quota_qps.

      - alert: TidemarkQueriesSlow
        # Prometheus renames a metric's label when the target has one of the same name.
        expr: |
          histogram_quantile(0.99, sum by (cluster, namespace, le) (
            rate(tidemark_router_answer_seconds_bucket{endpoint="query", exported_endpoint=""}[5m])
              or rate(tidemark_router_answer_seconds_bucket{exported_endpoint="query"}[5m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of queries take more than 250 ms.
          action: Run `tidemark queries`, then `tidemark why ID`.

      - alert: TidemarkSegmentsVanished
        expr: |
          max by (cluster, namespace) (tidemark_store_segments and tidemark_store_ready == 1)
            < 0.9 * max by (cluster, namespace) (max_over_time(tidemark_store_segments[30m]))
        labels: {severity: critical}
        annotations:
          summary: Over a tenth of all segments were removed within 30 minutes.
          action: If that was a mistake, find it with `tidemark log` and `tidemark revert` it while the log still has it.

  - name: tidemark-routers
    rules:
      - alert: TidemarkRouterLagging
        expr: tidemark_feed_age_seconds > 2 unless (tidemark_feed_stale == 1 and tidemark_feed_age_seconds >= 10)
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes over 2 s to prove that it is current."
          action: Check its CPU and its network to the store.

      - alert: TidemarkRouterStale
        expr: tidemark_feed_stale == 1 and tidemark_feed_ready == 1 and tidemark_feed_age_seconds >= 10
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is cut off from the store, and marks its answers stale."
          action: Read `reason` in its /v1/status. Do not restart it until it can reach the store.

      - alert: TidemarkRouterNotReady
        expr: tidemark_feed_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up, and refuses queries."
          action: Read `reason` in its /v1/status.

      - alert: TidemarkRouterDiskFailing
        expr: increase(tidemark_feed_disk_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its checkpoint or its version floor."
          action: Free space in its --dir, or replace the disk.

      - alert: TidemarkCopyCorrupt
        expr: |
          increase(tidemark_feed_rejected_total[15m]) > 0
            or increase(tidemark_feed_repairs_total[15m]) > 0
            or increase(tidemark_store_repairs_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found a copy of the placement wrong, and threw it away."
          action: It repairs itself. If this repeats, suspect the machine's memory or disk.

  - name: tidemark-store
    rules:
      - alert: TidemarkNodeDown
        expr: up{job=~"tidemark-(store|router)"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Start it again. Bring a member back before you restart another.

      - alert: TidemarkMembersMissing
        # A pod that is Pending has no address, so a Prometheus that discovers pods has no `up` for it.
        expr: |
          max by (cluster, namespace) (tidemark_member_seats) - count by (cluster, namespace) (up{job="tidemark-store"}) > 0
            or absent(up{job="tidemark-store"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Some of the store's members are not among Prometheus's targets.
          action: Look for pods that are Pending. Bring a member back before you restart another.

      - alert: TidemarkStoreUnavailable
        expr: |
          count by (cluster, namespace) (up{job="tidemark-store"})
            unless count by (cluster, namespace) (tidemark_store_leader == 1 and tidemark_store_ready == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No member sequences changes, so writes fail and routers go stale.
          action: Run `tidemark status`. Each waiting member says what it needs.

      - alert: TidemarkMemberNotReady
        expr: tidemark_store_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running, but is not part of a working quorum, or does not keep up with it."
          action: Run `tidemark status`, which gives its reason.

      - alert: TidemarkFrequentElections
        expr: max by (cluster, namespace) (increase(tidemark_member_leader_changes_total[10m])) > 3.5
        labels: {severity: warning}
        annotations:
          summary: The store's leader changed four or more times in 10 minutes.
          action: Check the members' disk latency, CPU and network.

      - alert: TidemarkChangesFailing
        expr: |
          sum by (cluster, namespace, outcome) (
            increase(tidemark_store_requests_total{path="/v1/changes", outcome=~"unconfirmed|unavailable|busy"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Writers keep being told to try again: {{ $labels.outcome }}."
          action: The members log each refusal with its cause.

      - alert: TidemarkServersDown
        expr: max by (cluster, namespace) (tidemark_roster_servers_dead and tidemark_store_ready == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} data servers send no heartbeat."
          action: Run `tidemark status`. Bring each back, or move its replicas and `tidemark retire` it.

      - alert: TidemarkStoreNearlyFull
        # etcd holds the whole file to the quota, free pages included.
        expr: tidemark_member_database_bytes > 0.8 * tidemark_member_database_quota_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has used over 80% of its quota, at which the store refuses writes."
          action: Raise --quota-bytes, one member at a time.

      - alert: TidemarkStoreFull
        expr: max by (cluster, namespace) (tidemark_member_trouble{cause="full"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The store's database has reached its quota, so every change fails.
          action: Run `tidemark status`, which says how to make room.

      - alert: TidemarkMemberInTrouble
        expr: tidemark_member_trouble{cause!="full"} == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports that its etcd is {{ $labels.cause }}."
          action: Run `tidemark status`, which gives etcd's own words.

      - alert: TidemarkCheckpointsFailing
        # One may fail in an election.
        expr: increase(tidemark_store_checkpoint_failures_total[5m]) > 1.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write checkpoints to its disk or trim the log, so the store may fill up."
          action: Its log has the cause. Check the free space in its --dir.

      - alert: TidemarkConnectionsTurnedAway
        expr: increase(tidemark_member_connections_turned_away_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of file descriptors, and closes connections."
          action: Find the client that leaks connections, or raise the limit on open files.

      - alert: TidemarkCertificateExpiring
        expr: tidemark_tls_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          action: Renew the files in its --tls-dir. It needs no restart.

      - alert: TidemarkCertificateNotReloaded
        expr: tidemark_tls_reload_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load the files in its --tls-dir, and goes on with the old ones."
          action: Its log says why. Mend the files before it next starts.
