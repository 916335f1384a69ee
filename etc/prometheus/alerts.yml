groups:
  # These rules count in cycles, so they suit any cycle length. A healthy router's lease has
  # between 3 and 4 cycles left.
  - name: geltrun-control
    rules:
      - record: node:geltrun_lease_remaining:cycles
        expr: geltrun_router_lease_remaining_seconds / geltrun_cycle_seconds and geltrun_cycle > 0

      # The routers' view also covers a controller that is up but cut off, or failing to plan.
      - alert: GeltrunControllerSilent
        expr: max by (job, slice) (node:geltrun_lease_remaining:cycles) < 2.5
        labels: {severity: warning}
        annotations:
          summary: No router of slice {{ $labels.slice }} has a plan from the last 1.5 cycles.

      - alert: GeltrunFallbackNear
        expr: min by (job, slice) (node:geltrun_lease_remaining:cycles > 0) < 1
        labels: {severity: critical}
        annotations:
          summary: A router of slice {{ $labels.slice }} falls back within one cycle.

      - alert: GeltrunInFallback
        expr: count by (job, slice) (node:geltrun_lease_remaining:cycles == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Slice {{ $labels.slice }} has {{ $value }} routers without a lease.

      - alert: GeltrunNodeDown
        expr: up{job=~"geltrun.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape {{ $labels.node }}.

      - alert: GeltrunDataPlaneUnreadable
        expr: geltrun_router_data_plane_readable == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The driver of {{ $labels.node }} cannot read its device.

      - alert: GeltrunDeviceBehind
        expr: geltrun_router_device_lag_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: The driver of {{ $labels.node }} cannot program its device.

      - alert: GeltrunWallClockWrong
        expr: abs(geltrun_wall_clock_offset_seconds) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The wall clock of {{ $labels.node }} is {{ $value | humanize }} s off its node clock.

      # On a full disk a store still writes into its reserved space, but the event log has gaps.
      - alert: GeltrunDiskFull
        expr: geltrun_disk_free_bytes < 64 * 2^20
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.node }} has under 64 MiB left.

      - alert: GeltrunStoreFailing
        expr: increase(geltrun_router_refused_plans_total{reason="store_failed"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.node }} refuses plans.

      - alert: GeltrunCertificateExpiring
        expr: count by (job) (geltrun_certificate_expiry_timestamp_seconds - time() < 21 * 86400)
        labels: {severity: warning}
        annotations:
          summary: The certificates of {{ $value }} nodes expire within 21 days.

  - name: geltrun-traffic
    rules:
      - record: slice:geltrun_rate_limited:ratio5m
        expr: >
          1 - sum by (job, slice) (rate(geltrun_router_admitted_bytes_total[5m]))
          / (sum by (job, slice) (rate(geltrun_router_offered_bytes_total[5m])) > 0)

      - record: slice:geltrun_exhausted_shares:count
        expr: >
          sum by (job, slice)
          (label_replace(geltrun_router_exhausted_shares, "slice", "$1", "traffic_slice", "(.*)"))

      - record: slice:geltrun_interactive_admitted:ratio5m
        expr: >
          sum by (job, slice)
          (rate(geltrun_router_class_admitted_bytes_total{traffic_class="interactive"}[5m]))
          / sum by (job, slice)
          (rate(geltrun_router_class_offered_bytes_total{traffic_class="interactive"}[5m]))

      # One short loss stays in the mean for 5 minutes. So a minute without drops ends the
      # condition, unless the preceding 5 minutes had drops too.
      - alert: GeltrunInteractiveDrops
        expr: >
          slice:geltrun_interactive_admitted:ratio5m < 0.995 unless (
          sum by (job, slice)
          (rate(geltrun_router_class_admitted_bytes_total{traffic_class="interactive"}[1m]))
          >= 0.995 * sum by (job, slice)
          (rate(geltrun_router_class_offered_bytes_total{traffic_class="interactive"}[1m]))
          unless slice:geltrun_interactive_admitted:ratio5m offset 5m < 0.995)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Rate limits drop interactive traffic of slice {{ $labels.slice }}."

      - alert: GeltrunRateLimitDrops
        expr: slice:geltrun_rate_limited:ratio5m > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Rate limits drop {{ $value | humanizePercentage }} of slice {{ $labels.slice }}.

      - alert: GeltrunSlicePolicerDrops
        expr: sum by (job, traffic_slice) (rate(geltrun_router_policer_dropped_bytes_total[1m])) > 0
        # Longer than the window, so that the instant between a failure and its repair is ignored.
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Slice {{ $labels.traffic_slice }} sends more than its share.

      - alert: GeltrunSharesStale
        expr: >
          avg_over_time(slice:geltrun_rate_limited:ratio5m[30m]) > 0.03
          and avg_over_time(slice:geltrun_exhausted_shares:count[30m]) > 0.5
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: Slice {{ $labels.slice }} loses traffic to its shares on underused links.

      - alert: GeltrunGrantsLapsed
        expr: count by (job, slice) (max_over_time(geltrun_router_ungranted_arcs[1m]) > 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Slice {{ $labels.slice }} has {{ $value }} routers without grants on live links.

      - alert: GeltrunLinkOverloaded
        expr: geltrun_link_utilization_ratio > 1.001
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The link from {{ $labels.site }} to {{ $labels.neighbour }} is overloaded.

      - alert: GeltrunShadowTrafficStale
        expr: time() - geltrun_shadow_poll_timestamp_seconds > 2 * geltrun_cycle_seconds
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Slice {{ $labels.slice }} has had no live traffic for two cycles.
