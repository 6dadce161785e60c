# Example rules. They assume that one job named "holdfast" scrapes /metrics of every node of one cluster.
groups:
  - name: holdfast
    rules:
      - alert: HoldfastNoLeader
        expr: absent(holdfast_node_state{state="leader"} == 1)
        for: 5s
        labels: {severity: critical}
        annotations: {summary: "No matcher leads, so no order is accepted."}
      - alert: HoldfastRequestsRefused
        expr: sum(increase(holdfast_gateway_unavailable_rejects_total[1m])) + sum(increase(holdfast_gateway_pending_notices_total[1m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Brokers got rejects or pending notices for lack of a majority."}
      - alert: HoldfastNodeDown
        expr: up{job="holdfast"} == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: HoldfastNodeNotServing
        expr: holdfast_node_state{state=~"recovering|candidate|no-leader"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has been {{ $labels.state }} for two minutes."}
      - alert: HoldfastSiteUnreachable
        expr: holdfast_unreachable_sites > 0 and on(instance) holdfast_node_state{state="leader"} == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The leader reaches no node of a site, which holdfast status names. If it is gone, run holdfast retire-site before any other node restarts."}
      - alert: HoldfastGatewayIsolated
        expr: holdfast_gateway_isolated == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is cut off, and has sent its brokers to their backup address."}
      - alert: HoldfastFeedStale
        expr: holdfast_feed_current == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The market data of {{ $labels.instance }} is stale."}
      - alert: HoldfastLearnerLagging
        expr: holdfast_learner_lag_milliseconds > 1000
        for: 10s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is more than a second behind the leader."}
      - alert: HoldfastFrequentElections
        expr: max(increase(holdfast_elections_total[10m])) > 200
        labels: {severity: warning}
        annotations: {summary: "There were more than 200 elections in ten minutes. holdfast_handovers_total gives the reasons; check for CPU, disk or network stalls."}
      - alert: HoldfastReplicaLags
        expr: holdfast_apply_lag_entries > 10000 or holdfast_matcher_stalled == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not keep up with the log, or hears no leader. holdfast status says which."}
      - alert: HoldfastStorageBudgetLow
        expr: holdfast_budget_used_bytes / holdfast_budget_bytes > 0.65
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its {{ $labels.resource }} budget. From 72%, the heaviest firms' orders are refused."}
      - alert: HoldfastSessionsRestricted
        expr: max(holdfast_restricted_sessions) > 0
        labels: {severity: critical}
        annotations: {summary: "New orders of {{ $value }} sessions are refused for a storage budget. holdfast status names the matcher and the resource."}
      - alert: HoldfastSessionsSuspended
        expr: max(holdfast_suspended_sessions) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} sessions have had their orders cancelled and are logged out for a storage budget. The leader's log names the firms."}
      - alert: HoldfastSheddingLoad
        expr: sum(rate(holdfast_gateway_shed_requests_total[1m])) > 0
        labels: {severity: critical}
        annotations: {summary: "The venue rejects {{ $value | humanize }} requests a second for overload. holdfast status names the firms."}
      - alert: HoldfastFirmShed
        expr: topk(5, sum by (firm) (rate(holdfast_gateway_firm_shed_requests_total[1m]))) > 0
        labels: {severity: warning}
        annotations: {summary: "Firm {{ $labels.firm }} sends {{ $value | humanize }} requests a second beyond its share."}
      - alert: HoldfastLowHeadroom
        expr: max(holdfast_headroom_percent and holdfast_leader == 1) < 15
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The leader's engine is idle for only {{ $value }}% of the time."}
      - alert: HoldfastSlowResponses
        expr: histogram_quantile(0.99, sum by (le) (rate(holdfast_gateway_response_seconds_bucket[1m]))) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The p99 from request to first report is above 10 ms."}
      - alert: HoldfastDayNotArchived
        expr: max(holdfast_unarchived_days and holdfast_leader == 1) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "No majority has archived a closed day, so its reports cannot be reclaimed."}
      - alert: HoldfastTradingSuspended
        expr: holdfast_trading_suspended == 1 and holdfast_leader == 1
        labels: {severity: critical}
        annotations: {summary: "New orders are refused since a forced recovery. Reconcile with the brokers, then run holdfast resume."}
      - alert: HoldfastStorageUnrepaired
        expr: holdfast_storage_unrepaired > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has damaged {{ $labels.data }} that no peer has supplied."}
      - alert: HoldfastStorageDamaged
        expr: increase(holdfast_storage_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found damage in its {{ $labels.data }}. Replace its disk if that repeats."}
      - alert: HoldfastScrubStalled
        expr: sum by (instance) (increase(holdfast_scrubbed_bytes_total[6h])) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has verified none of its files for six hours."}
      - alert: HoldfastDiskHung
        expr: holdfast_log_write_age_milliseconds > 1000
        labels: {severity: warning}
        annotations: {summary: "A log write of {{ $labels.instance }} has taken {{ $value }} ms."}
      - alert: HoldfastClockSkew
        expr: abs(holdfast_clock_skew_milliseconds) > 1000
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} differs from the majority's by {{ $value }} ms."}
      - alert: HoldfastGatewayMemoryLow
        expr: holdfast_gateway_open_orders > 0.6 * holdfast_gateway_open_order_budget or holdfast_gateway_buffer_bytes > 0.8 * holdfast_gateway_buffer_budget_bytes
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is near a budget of its heap."}
      - alert: HoldfastSessionFlooding
        expr: increase(holdfast_gateway_disconnects_total{reason="flooding"}[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has logged a session out for a flood of invalid input."}
      - alert: HoldfastGatewayDiskFailed
        expr: holdfast_gateway_journal_bypassed == 1
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is full or failing."}
      - alert: HoldfastNoFailureTolerated
        expr: max(holdfast_tolerated_failures and holdfast_leader == 1) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "One more matcher failure stops trading. holdfast can-stop names the matchers that are missing."}
      - alert: HoldfastDropCopyDisconnected
        expr: max(holdfast_disconnected_drop_copies and on(instance) holdfast_node_state{state="leader"} == 1) > 0 and sum(increase(holdfast_gateway_requests_total[5m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} enabled drop copy sessions are not logged on while the venue trades."}
      - alert: HoldfastMassDisconnect
        expr: (sum(holdfast_gateway_sessions) or vector(0)) < 0.8 * (max_over_time(sum(holdfast_gateway_sessions)[2m:1s]) >= 10)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Over a fifth of the sessions of the last two minutes are no longer logged on."}
      - alert: HoldfastSessionsAbsent
        expr: max(holdfast_absent_sessions) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} sessions have not logged on since a drain or a move. holdfast status names them."}
      - alert: HoldfastSessionsUnbalanced
        expr: holdfast_gateway_sessions < scalar(avg(holdfast_gateway_sessions)) / 2 - 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less than half of the average session count. Run holdfast sessions rebalance."}
      - alert: HoldfastCertificateExpiring
        expr: (holdfast_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.store }} certificate of {{ $labels.instance }} expires within 30 days."}
