# For `promtool test rules`. Each series has one push a minute.
rule_files: [../../../packaging/monitoring/rules.yml]
tests:
  - name: each alert fires for its own venue, and none for a sound venue, a lone rider or a tunnel
    interval: 1m
    input_series:
      - {series: 'canopy_fleet_seconds{venue="sound", release="a", lane="0", cause="good"}', values: 300x60}
      - {series: 'canopy_fleet_seconds{venue="sound", release="a", lane="1", cause="good"}', values: 300x60}
      - {series: 'canopy_fleet_seconds{venue="sound", release="a", lane="1", cause="no_crowd"}', values: 400x60}
      - {series: 'canopy_fleet_problem_seconds{venue="sound", problem="no_neighbours"}', values: 400x60}
      - {series: 'canopy_fleet_waits{venue="sound", le="30"}', values: 9x60}
      - {series: 'canopy_fleet_waits{venue="sound", le="+Inf"}', values: 10x60}
      - {series: 'canopy_fleet_seconds{venue="lone", release="a", cause="good"}', values: 0x60}
      - {series: 'canopy_fleet_seconds{venue="lone", release="a", cause="signal_moved"}', values: 60x60}
      - {series: 'canopy_fleet_seconds{venue="(outside)", release="a", cause="good"}', values: 0x60}
      - {series: 'canopy_fleet_seconds{venue="(outside)", release="a", cause="searching"}', values: 900x60}
      - {series: 'canopy_fleet_waits{venue="(outside)", le="30"}', values: 0x60}
      - {series: 'canopy_fleet_waits{venue="(outside)", le="+Inf"}', values: 10x60}
      - {series: 'canopy_fleet_seconds{venue="spoofed", release="a", cause="good"}', values: 0x60}
      - {series: 'canopy_fleet_seconds{venue="spoofed", release="a", cause="repeater_shown"}', values: 600x60}
      - {series: 'canopy_fleet_seconds{venue="mixed", release="a", cause="good"}', values: 600x60}
      - {series: 'canopy_fleet_seconds{venue="mixed", release="b", cause="good"}', values: 100x60}
      - {series: 'canopy_fleet_seconds{venue="mixed", release="b", cause="no_crowd"}', values: 300x60}
      - {series: 'canopy_fleet_problem_seconds{venue="mixed", problem="wrong_key"}', values: 300x60}
      - {series: 'canopy_fleet_waits{venue="mixed", le="30"}', values: 5x60}
      - {series: 'canopy_fleet_waits{venue="mixed", le="+Inf"}', values: 10x60}
    promql_expr_test:
      - expr: count by (alertname, venue, release, problem) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {value: 1, labels: '{alertname="CanopyFewGoodFixes", venue="spoofed"}'}
          - {value: 1, labels: '{alertname="CanopyFalseSignal", venue="spoofed"}'}
          - {value: 1, labels: '{alertname="CanopyLongWaits", venue="mixed"}'}
          - {value: 1, labels: '{alertname="CanopyProblem", venue="mixed", problem="wrong_key"}'}
          - {value: 1, labels: '{alertname="CanopyReleaseBehind", venue="mixed", release="b"}'}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - {value: 1, labels: '{alertname="CanopyNoReports"}'}
    alert_rule_test:
      - alertname: CanopyProblem
        eval_time: 50m
        exp_alerts:
          - exp_labels: {venue: mixed, problem: wrong_key, severity: warning}
            exp_annotations: {summary: mixed reports wrong_key in 30% of its seconds}
