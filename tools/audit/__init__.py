"""A second check of Canopy's promises, which shares no code with `canopy check`.

Each promise is followed by the names of its checks.

1. Every output names its epoch and its grids
- A fix names each grid once, and its `mode` and `peers` agree with them. (grid_counted_once,
  peers_match_grids)
- A fix that uses a sum of a device's parts names every part inside it. (sum_names_its_parts)
- Those grids are of its epoch, by their names and by the true clock. (grid_of_that_epoch,
  synced_in_its_epoch)
- No two grids cover the same signal, or signal outside their window. (parts_disjoint,
  grid_within_its_window)
- A peer's grid had arrived as its sender logged it, by unicast or multicast. Only a forger's own
  may differ. (delivered_before_used, sent_is_logged)
- The named grids give the same fix again. Up to 600 are tried, among them those before a `missed`
  and those that need an archive. (replay)
- A fix has a position, bounds, 95% errors, a confidence and four satellites of any system.
  (whole_fix)
- A line's `utc` is the end of its epoch. (utc_is_the_epochs_end)
- Each bound names a hypothesis that the manual lists. (hypothesis_is_listed)
- Any other line has no position, and has a listed reason code. (no_position_without_fix,
  reason_code_is_listed)

2. A grid is durable before it is published, and no epoch is reused
- A grid or a sum leaves only after the syncs of all its parts have returned, and it stays in the
  log. (synced_before_sent, synced_is_kept)
- No fix names a grid that is not in its sender's log, such as a provisional one. (used_is_logged)
- A restart logs and answers only later epochs, whatever has become of the disk, the wall clock and
  the assistance's time. (restart_at_a_new_epoch, no_epoch_reuse, wire_answers_an_epoch_once)
- No grid bears the name of an epoch that has not begun. (named_after_it_began)
- A second daemon on a folder is refused. (one_daemon_a_folder)

3. Outputs come in order and on time, or as `missed`
- Each epoch has one line, in order, within 250 ms. Under a wrong assistance time this starts at the
  first fix. (one_line_an_epoch, order, deadline)
- On every daemon's port, epochs increase and `due_monotonic_ns` is no later than the true deadline.
  (wire_order, wire_deadline_is_true)
- All clients get the same lines, and the recorded latency is true to 10 ms. (clients_agree,
  latency_is_true)
- `canopy watch` skips no epoch, and hands on no old fix after it was stopped.
  (watch_has_every_epoch, watch_is_never_stale)
- NMEA over TCP gives the same positions and both heights, in order and by their deadlines.
  (nmea_agrees, nmea_order, nmea_checksum, nmea_is_never_stale)
- A device that is down is `missed`, and NMEA says so while the pause lasts. (missed_while_down,
  nmea_tells_of_a_pause)
- A reader that stalls finds two old fixes at most. (stalled_reader_is_dropped)
- Devices with a bad disk or a stalled reader answer in time within 20 points as often as the others
  in their venues. (disk_holds_nothing_up, deaf_client_holds_nothing_up)

4. A fault costs confidence and time, and never a right answer
- Inside the envelope, the truth is within both bounds, with timestamps or with distances alone.
  (bounds)
- The bounds for a sound signal are no wider than the others. They hold until the run's first liar,
  repeater, wrong ranging or forgery. (sound_bounds_are_no_wider, sound_bounds)
- Every fix has its claims on record, and none of a covered fix is false. (fix_states_its_claims,
  no_claim_is_false)
- No fix is given without a signal. (no_coasting)
- From 2 s into a cut, no grid crosses it. (falls_back_when_cut)
- Each fix in the 5 s after the grids of half its devices are lost is less confident than the fix
  before the loss. (confidence_falls)
- No device's link passes its budget, even in a crash loop. (link_load)
- Every venue has fixes in 90% of the last 8 s, and no daemon ends by itself. (recovers, no_crash)

5. Hand-started daemons: the scenarios `field-*`, which need root, gpsd and the target `field_bench`
- A crowd finds itself by multicast, and measures the signal. (crowd_finds_itself, signal_is_measured)
- gpsd has each fix in time, with its bounds, and loses a dead one. (gpsd_*, nmea_drops_a_wide_fix)
- The status is fresh, agrees with the lines, says why, and holds no position. (status_*)
- Bulletins are the operator's, spread, never go back, and expire. (bulletin_*)
- The all-clear and anchors serve, and end when they die. (all_clear_*, *anchors_hold_*)
- No fix uses a guest or a revoked device. (no_fix_rests_on_a_guest, revoked_is_unheard)
- A guest states no velocity. (guest_has_no_velocity)
"""
