# The unit and one metric broke their ecosystems' rules

**Found by:** a model that read systemd's and Prometheus's manuals.

| Fault | Fix | Test |
|---|---|---|
| The unit pulled in `time-sync.target`. systemd.special(7) leaves that to time services, and the target waits for nothing unless one holds it back | The unit is only ordered after it, and the manual names the services that wait | `Service.WaitsForTheClockWithoutPullingInItsTarget` |
| `promtool check metrics` took the `h` of `canopy_bound_h_meters` for an abbreviated unit | It is `canopy_horizontal_bound_meters`. The JSON status keeps its name, so only dashboards change | `Status.MetricsAreNamedByPrometheusRulesAndTheJsonKeepsItsNames` |

promtool 2.42 has no remark on a running daemon's metrics. The unit was not run under a live systemd.
