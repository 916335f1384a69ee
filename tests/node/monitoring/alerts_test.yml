# Each case also has series that are close to the condition and must not alert.
rule_files: [../../../etc/prometheus/alerts.yml]
group_eval_order: [geltrun-control, geltrun-traffic]

tests:
  - name: a lease runs down
    interval: 1m
    input_series:
      - {series: 'geltrun_cycle{slice="0"}', values: 5+0x30}
      - {series: 'geltrun_cycle{slice="1"}', values: 5+0x30}
      - {series: 'geltrun_cycle{slice="not started"}', values: -1+0x30}
      - {series: 'geltrun_cycle_seconds{slice="0"}', values: 300+0x30}
      - {series: 'geltrun_cycle_seconds{slice="1"}', values: 300+0x30}
      - {series: 'geltrun_cycle_seconds{slice="not started"}', values: 300+0x30}
      - {series: 'geltrun_router_lease_remaining_seconds{slice="0"}', values: 880+0x30}
      - {series: 'geltrun_router_lease_remaining_seconds{slice="1"}', values: 1200-60x20 0+0x10}
      - {series: 'geltrun_router_lease_remaining_seconds{slice="not started"}', values: 0+0x30}
    alert_rule_test:
      - {alertname: GeltrunControllerSilent, eval_time: 7m}
      - alertname: GeltrunControllerSilent
        eval_time: 8m
        exp_alerts:
          - exp_labels: {slice: 1, severity: warning}
            exp_annotations: {summary: No router of slice 1 has a plan from the last 1.5 cycles.}
      - {alertname: GeltrunFallbackNear, eval_time: 15m}
      - alertname: GeltrunFallbackNear
        eval_time: 16m
        exp_alerts:
          - exp_labels: {slice: 1, severity: critical}
            exp_annotations: {summary: A router of slice 1 falls back within one cycle.}
      - {alertname: GeltrunFallbackNear, eval_time: 21m}
      - alertname: GeltrunInFallback
        eval_time: 21m
        exp_alerts:
          - exp_labels: {slice: 1, severity: critical}
            exp_annotations: {summary: Slice 1 has 1 routers without a lease.}

  - name: rate limits drop traffic, and only slice 1 has shares to gain
    interval: 1m
    input_series:
      - {series: 'geltrun_router_offered_bytes_total{slice="0"}', values: 0+100x150}
      - {series: 'geltrun_router_admitted_bytes_total{slice="0"}', values: 0+96x150}
      - {series: 'geltrun_router_offered_bytes_total{slice="1"}', values: 0+100x150}
      - {series: 'geltrun_router_admitted_bytes_total{slice="1"}', values: 0+90x150}
      - {series: 'geltrun_router_exhausted_shares{slice="0",traffic_slice="0"}', values: 0+0x150}
      - {series: 'geltrun_router_exhausted_shares{slice="0",traffic_slice="1"}', values: 2+0x150}
    alert_rule_test:
      - {alertname: GeltrunRateLimitDrops, eval_time: 9m}
      - alertname: GeltrunRateLimitDrops
        eval_time: 15m
        exp_alerts:
          - exp_labels: {slice: 1, severity: warning}
            exp_annotations: {summary: Rate limits drop 10% of slice 1.}
      - {alertname: GeltrunSharesStale, eval_time: 110m}
      - alertname: GeltrunSharesStale
        eval_time: 130m
        exp_alerts:
          - exp_labels: {slice: 1, severity: warning}
            exp_annotations: {summary: Slice 1 loses traffic to its shares on underused links.}

  - name: lasting policer drops alert, and a single burst does not
    interval: 15s
    input_series:
      - series: geltrun_router_policer_dropped_bytes_total{traffic_slice="0"}
        values: 0+0x12 900+0x12
      - series: geltrun_router_policer_dropped_bytes_total{traffic_slice="1"}
        values: 0+5x24
    alert_rule_test:
      - alertname: GeltrunSlicePolicerDrops
        eval_time: 4m
        exp_alerts:
          - exp_labels: {traffic_slice: 1, severity: critical}
            exp_annotations: {summary: Slice 1 sends more than its share.}

  - name: a node, a disk and a link fail
    interval: 1m
    input_series:
      - {series: 'up{job="other"}', values: 0+0x5}
      - {series: 'up{job="geltrun",node="router-1"}', values: 0+0x5}
      - {series: 'geltrun_router_refused_plans_total{reason="stale"}', values: 0+1x5}
      - series: geltrun_router_refused_plans_total{node="router-2",reason="store_failed"}
        values: 0+1x5
      - {series: 'geltrun_link_utilization_ratio{site="b",neighbour="a"}', values: 1+0x5}
      - {series: 'geltrun_link_utilization_ratio{site="a",neighbour="b"}', values: 1.02+0x5}
      - {series: 'geltrun_router_data_plane_readable{node="router-3"}', values: 0+0x5}
      - {series: 'geltrun_router_data_plane_readable{node="router-4"}', values: 1+0x5}
      - {series: 'geltrun_router_device_lag_seconds{node="router-3"}', values: 0+60x5}
      - {series: 'geltrun_router_device_lag_seconds{node="router-4"}', values: 2+0x5}
      - {series: 'geltrun_disk_free_bytes{node="router-3"}', values: 0+0x5}
      - {series: 'geltrun_disk_free_bytes{node="router-4"}', values: 70000000+0x5}
    alert_rule_test:
      - alertname: GeltrunDiskFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: {node: router-3, severity: warning}
            exp_annotations: {summary: The disk of router-3 has under 64 MiB left.}
      - alertname: GeltrunDeviceBehind
        eval_time: 3m
        exp_alerts:
          - exp_labels: {node: router-3, severity: critical}
            exp_annotations: {summary: The driver of router-3 cannot program its device.}
      - alertname: GeltrunDataPlaneUnreadable
        eval_time: 3m
        exp_alerts:
          - exp_labels: {node: router-3, severity: warning}
            exp_annotations: {summary: The driver of router-3 cannot read its device.}
      - alertname: GeltrunNodeDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: geltrun, node: router-1, severity: warning}
            exp_annotations: {summary: Prometheus cannot scrape router-1.}
      - alertname: GeltrunStoreFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {node: router-2, reason: store_failed, severity: critical}
            exp_annotations: {summary: The disk of router-2 refuses plans.}
      - alertname: GeltrunLinkOverloaded
        eval_time: 3m
        exp_alerts:
          - exp_labels: {site: a, neighbour: b, severity: critical}
            exp_annotations: {summary: The link from a to b is overloaded.}

  - name: one of two slices loses interactive traffic
    interval: 1m
    input_series:
      - series: geltrun_router_class_offered_bytes_total{slice="0",traffic_class="interactive"}
        values: 0+1000x12
      - series: geltrun_router_class_admitted_bytes_total{slice="0",traffic_class="interactive"}
        values: 0+990x12
      - series: geltrun_router_class_offered_bytes_total{slice="1",traffic_class="bulk"}
        values: 0+1000x12
      - series: geltrun_router_class_admitted_bytes_total{slice="1",traffic_class="bulk"}
        values: 0+500x12
    alert_rule_test:
      - alertname: GeltrunInteractiveDrops
        eval_time: 10m
        exp_alerts:
          - exp_labels: {slice: "0", severity: critical}
            exp_annotations: {summary: Rate limits drop interactive traffic of slice 0.}

  - name: recurring interactive drops alert, and one outage of 45 s or 3 minutes does not
    interval: 15s
    input_series:
      - series: geltrun_router_class_offered_bytes_total{slice="0",traffic_class="interactive"}
        values: 0+1000x60
      - series: geltrun_router_class_admitted_bytes_total{slice="0",traffic_class="interactive"}
        values: 0+1000x3 3000 3000 3000+1000x54
      - series: geltrun_router_class_offered_bytes_total{slice="1",traffic_class="interactive"}
        values: 0+1000x60
      - series: geltrun_router_class_admitted_bytes_total{slice="1",traffic_class="interactive"}
        values: 0+1000x3 3000+0x10 3000+1000x45
      - series: geltrun_router_class_offered_bytes_total{slice="2",traffic_class="interactive"}
        values: 0+1000x60
      - series: geltrun_router_class_admitted_bytes_total{slice="2",traffic_class="interactive"}
        values: 0+1000x3 3800+1000x11 15600+1000x11 27400+1000x11 39200+1000x11 51000+1000x8
    alert_rule_test:
      - {alertname: GeltrunInteractiveDrops, eval_time: 6m}
      - {alertname: GeltrunInteractiveDrops, eval_time: 8m}
      - alertname: GeltrunInteractiveDrops
        eval_time: 12m
        exp_alerts:
          - exp_labels: {slice: "2", severity: critical}
            exp_annotations: {summary: Rate limits drop interactive traffic of slice 2.}

  - name: a certificate enters its last 21 days
    interval: 1m
    input_series:
      - series: geltrun_certificate_expiry_timestamp_seconds{job="geltrun",node="router-1"}
        values: 1814520+0x5
    alert_rule_test:
      - {alertname: GeltrunCertificateExpiring, eval_time: 1m}
      - alertname: GeltrunCertificateExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: geltrun, severity: warning}
            exp_annotations: {summary: The certificates of 1 nodes expire within 21 days.}

  - name: polls of live traffic stop after two minutes
    interval: 1m
    input_series:
      - {series: 'geltrun_shadow_poll_timestamp_seconds{slice="1"}', values: 0 60 120+0x6}
      - {series: 'geltrun_cycle_seconds{slice="1"}', values: 60+0x8}
    alert_rule_test:
      - {alertname: GeltrunShadowTrafficStale, eval_time: 4m}
      - alertname: GeltrunShadowTrafficStale
        eval_time: 7m
        exp_alerts:
          - exp_labels: {slice: "1", severity: warning}
            exp_annotations: {summary: Slice 1 has had no live traffic for two cycles.}

  - name: grants that keep lapsing alert, and a restart's few seconds without grants do not
    interval: 15s
    input_series:
      - {series: 'geltrun_router_ungranted_arcs{slice="0"}', values: 0 12 0+0x11}
      - {series: 'geltrun_router_ungranted_arcs{slice="1"}', values: 0 2 2 0 0 2 0 0 2 2 0 2 0}
    alert_rule_test:
      - {alertname: GeltrunGrantsLapsed, eval_time: 30s}
      - alertname: GeltrunGrantsLapsed
        eval_time: 3m
        exp_alerts:
          - exp_labels: {slice: 1, severity: warning}
            exp_annotations: {summary: Slice 1 has 1 routers without grants on live links.}
