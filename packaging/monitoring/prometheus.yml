# Prometheus 2.39 or later, started with --web.enable-remote-write-receiver. See docs/monitoring.md.
storage:
  tsdb:
    # Required. Devices write into shared series, in any order.
    out_of_order_time_window: 2h
rule_files:
  - rules.yml
