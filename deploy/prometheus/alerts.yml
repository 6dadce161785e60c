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
      - alert: HoldfastFrequentElections
        expr: max(increase(holdfast_elections_total[10m])) > 3
        labels: {severity: warning}
        annotations: {summary: "More than three elections in ten minutes. Unless matchers were restarted or handed over, check for CPU or disk stalls, or raise min_failure_timeout_ms."}
      - alert: HoldfastReplicaLags
        expr: holdfast_apply_lag_entries > 10000
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value }} committed entries left to apply."}
      - alert: HoldfastSlowResponses
        expr: histogram_quantile(0.99, sum by (le) (rate(holdfast_gateway_response_seconds_bucket[1m]))) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The p99 from request to first report is above 10 ms."}
