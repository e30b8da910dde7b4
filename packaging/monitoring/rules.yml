# Each sample of canopy_fleet_* is a count since one device's last push. So these rules add samples up, and
# rate() makes no sense of them. Keep their window at twice --push-period-s or more.
groups:
  - name: canopy
    rules:
      - record: canopy:seconds:sum10m
        expr: sum by (venue, release, cause) (sum_over_time(canopy_fleet_seconds[10m]))
      - record: canopy:problem_seconds:sum10m
        expr: sum by (venue, problem) (sum_over_time(canopy_fleet_problem_seconds[10m]))
      - record: canopy:waits:sum10m
        expr: sum by (venue, le) (sum_over_time(canopy_fleet_waits[10m]))
      - record: canopy:wait_seconds:sum10m
        expr: sum by (venue, cause) (sum_over_time(canopy_fleet_wait_seconds[10m]))
      # One rider's bad minute raises no alert, and nor does a tunnel.
      - record: canopy:judged_seconds:sum10m
        expr: sum by (venue) (canopy:seconds:sum10m{venue!="(outside)"}) >= 1200

      - alert: CanopyFewGoodFixes
        expr: sum by (venue) (canopy:seconds:sum10m{cause="good"}) / canopy:judged_seconds:sum10m < 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.venue }} has good fixes in {{ $value | humanizePercentage }} of its seconds'
      - alert: CanopyLongWaits
        expr: >
          1 - sum by (venue) (canopy:waits:sum10m{le=~"30(.0)?"})
            / (sum by (venue) (canopy:waits:sum10m{le="+Inf", venue!="(outside)"}) >= 10) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'In {{ $labels.venue }}, {{ $value | humanizePercentage }} of the waits for a good fix pass 30 s'
      - alert: CanopyProblem
        expr: >
          canopy:problem_seconds:sum10m{problem!="no_neighbours"}
            / on (venue) group_left canopy:judged_seconds:sum10m > 0.2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.venue }} reports {{ $labels.problem }} in {{ $value | humanizePercentage }} of its seconds'
      - alert: CanopyFalseSignal
        expr: >
          sum by (venue) (canopy:seconds:sum10m{cause=~"repeater_shown|signal_moved"})
            / canopy:judged_seconds:sum10m > 0.1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: 'Devices in {{ $labels.venue }} find a repeater or a spoofer'
      - record: canopy:good_fixes:ratio10m
        expr: >
          sum by (venue, release) (canopy:seconds:sum10m{cause="good", venue!="(outside)"})
            / (sum by (venue, release) (canopy:seconds:sum10m) >= 1200)
      - alert: CanopyReleaseBehind
        expr: max by (venue) (canopy:good_fixes:ratio10m) - on (venue) group_right canopy:good_fixes:ratio10m > 0.2
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: 'In {{ $labels.venue }}, release {{ $labels.release }} has far fewer good fixes than another'
      - alert: CanopyNoReports
        expr: absent(canopy:seconds:sum10m)
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: No device has pushed a report for 40 minutes
