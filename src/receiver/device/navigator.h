// What a device does in one epoch, without the clock that says when: look, slice, fuse, and steer.
#pragma once

#include "bulletin/floor.h"
#include "bulletin/orbit_source.h"
#include "correlation/main_peaks.h"
#include "device/anchoring.h"
#include "device/device.h"
#include "device/epoch_plan.h"
#include "device/own_parts.h"
#include "device/signal_needs.h"
#include "steering/glance.h"
#include "steering/own_velocity.h"
#include "steering/steering.h"
#include "timing/message_memory.h"

namespace canopy::device {

class Navigator {
 public:
  Navigator(const Settings& settings, relative_nav::Neighbourhood& neighbourhood, const bulletin::Held& held);

  void add_readings(const hal::Readings& readings, LocalNs now);
  bool assisted() const { return assisted_; }
  const Tracker& tracker() const { return steering_.tracker(); }
  RecordBook& records() { return steering_.records(); }
  const bulletin::OrbitSource& orbits() const { return orbits_; }
  std::size_t neighbours() const { return neighbours_; }
  // Any message from a peer.
  void hear(const link::Received& received) {
    monitor_.hear(received);
    needs_.hear(received.message.requests);
  }
  // What this device asks of its peers.
  unsigned wanted_blocks() const { return steering_.is_waiting() ? 0 : needs_.request(); }
  bool has_new_find() const { return steering_.has_new_find(); }
  // What the monitor and the searches must remember across a restart.
  Bytes state() const {
    Bytes state = monitor_.state();
    steering_.append_to(state);
    return state;
  }
  bool is_state_urgent() const { return monitor_.is_state_urgent(); }
  void restore(ByteView state) { monitor_.restore(steering_.restore(state)); }
  // Whether the open epoch's grid holds enough signal to make this device a witness.
  bool is_witness() const {
    return parts_.count() > 0 && Monitor::is_witness(parts_.sum(parts_.count())->grid);
  }
  // Whether the own window has lately left a ride so long a reach that fresh ranges would do better.
  bool needs_ranges() const;
  // Whether the last epoch brought grids with signal from several peers, in time or not.
  bool has_witnesses() const { return has_witnesses_; }
  // Whether it has lately had signal to spare.
  bool sleeps() const { return sleepy_epochs_ > 0; }
  std::optional<EnoughSignal> enough_signal() const { return needs_.enough(steering_.is_waiting()); }
  // Whether it has lost the signal together with its peers, and searches in turns with them.
  bool is_waiting() const { return steering_.is_waiting(); }
  bool is_searching() const { return steering_.is_searching(); }
  std::uint64_t grids_gated() const { return grids_gated_; }
  std::string_view repeater_test() const { return name_of(monitor_.repeater()); }
  const std::optional<integrity::MeasuredIonosphere>& ionosphere() const { return ionosphere_; }
  BoundCause bound_cause() const { return monitor_.bound_cause(); }
  Anchoring& anchors() { return anchors_; }
  const Anchoring& anchors() const { return anchors_; }

  // For a guest, before begin().
  void borrow_time(const std::optional<LentTime>& time, LocalNs now) { steering_.borrow_time(time, now); }
  // By the last epoch's census.
  std::size_t most_wrong_among(std::span<const DeviceId> peers) const {
    return monitor_.most_wrong_among(peers);
  }

  // Opens an epoch. One that `is_too_late` for its samples takes no signal, and has only peers' grids.
  void begin(Epoch epoch, const EpochPlan& plan, bool is_too_late, const hal::Capabilities& capabilities);
  void advance(hal::Correlator& for_window, hal::Correlator& for_searches, bool may_wait);
  // For the open epoch, and for the start of the next, which has passed by the time that one opens.
  hal::SleepPlan sleep_plan() const;

  enum class Part : std::uint8_t {
    kEarly,     // some peers are sent the sum up to it
    kLastSent,  // the other peers are
    kOwn,
  };
  // Ends the present part at `to_s`. Nothing if it holds no signal to log.
  std::optional<hal::GridRecord> cut(Part part, double to_s);
  // The sum of the first `parts` own parts, or null if there are none or not so many.
  const NamedGrid* own_sum(std::size_t parts) const { return parts_.sum(parts); }
  // What guests are told of the ride that those parts leave open.
  std::optional<std::uint8_t> reach_for_guests_m(std::size_t parts) const;
  // Takes the signal up to `to_s` into the present part.
  void extend_part(double to_s) { parts_.extend_part(to_s); }
  // Ends the searches, and returns the shortlist for peers, or nothing.
  Bytes finish_searches() { return steering_.finish_searches(); }

  // Does the part of prepare() that needs only the own signal, so that the answer is quicker. It may be
  // called any number of times once the last own part has been cut, or not at all.
  void anticipate(std::size_t durable_parts);
  // The five calls below end an epoch, in this order and on the same inbox. They read only the first
  // `durable_parts` of the own parts, which a fix may name.
  void solve_neighbourhood(const Inbox& inbox, std::size_t durable_parts);
  // Brings the monitor and the time up to date.
  void prepare(const Inbox& inbox, std::size_t durable_parts, const link::Sample& sample,
               relative_nav::Effort effort);
  struct Answer {
    hal::Output output{};
    Bytes alignment{};
    Steering::View view;
    bool is_of_view = false;  // the output is the view's own fix
    AnchorFinding anchors{};
  };
  // `unlogged` says why no own part is durable, if none is.
  Answer answer(hal::Reason unlogged) const;
  // Takes the view out of the answer, and makes its clock the device's. The output's deadline is on that
  // clock.
  void commit(Answer& answer);
  // Steers by the view, once the output has gone out.
  void close(const Inbox& inbox);

 private:
  void read_data(std::span<const BlockSeries> tracks, const Grid& grid);
  FusionInput input() const;
  void choose_gap(const EpochPlan& plan, double slept_s);
  void open_window(const Reference& reference);
  bool glance_shows_signal(hal::Correlator& correlator);
  void open_late_window(hal::Correlator& correlator);
  void observe_own_velocity(const Inbox& inbox);
  void choose_grids(const Inbox& inbox, std::size_t durable_parts);
  std::optional<Monitor::Own> own_for_monitor();
  void update_monitor(const Reference& clock, const Inbox& inbox,
                      std::span<const relative_nav::SkyPosition> places, const link::Sample& sample);
  hal::Reason objection(const Fusion& fusion, const Tracker& tracker) const;
  void apply_anchors(Answer& answer) const;
  std::optional<Fusion> fuse_without_trust(const Steering::View& view) const;

  Settings settings_;
  relative_nav::Neighbourhood& neighbourhood_;
  const bulletin::Held& held_;
  bulletin::OrbitSource orbits_;
  bulletin::FloorFinder floors_;
  hal::Capabilities capabilities_;
  bool assisted_ = false;
  std::optional<hal::BarometerSample> barometer_;
  std::size_t neighbours_ = 0;
  std::uint64_t grids_gated_ = 0;
  double last_parted_m_ = integrity::kUnbounded;
  double usual_reach_m_ = 0;  // of a ride, by the own window
  bool has_witnesses_ = false;
  int sleepy_epochs_ = 0;  // for which it still counts as a device that sleeps
  Steering steering_;
  OwnParts parts_;
  MainPeaks main_peaks_;
  PageReader pages_;
  MessageMemory message_;
  Monitor monitor_;
  integrity::Accelerometer accelerometer_;
  SignalNeeds needs_;
  Anchoring anchors_{settings_.solo};

  // Of the open epoch.
  Epoch epoch_ = 0;
  double first_part_s_ = 0;
  double end_s_ = 0;
  double head_start_s_ = 0;
  double gap_s_ = 0;
  double next_gap_s_ = 0;         // through which the front end may sleep in the next epoch, until that opens
  std::optional<Glance> glance_;  // until it shows the signal, the epoch has no window
  LocalNs instant_ = 0;
  const NamedGrid* own_ = nullptr;  // the sum of the durable parts, or of all if none is
  integrity::OwnRide own_ride_;
  std::size_t own_ride_parts_ = 0;  // that it was found from
  std::optional<integrity::MeasuredIonosphere> ionosphere_;
  OwnVelocity own_velocity_;
  std::vector<const NamedGrid*> grids_;
  std::vector<relative_nav::SkyPosition> places_;  // by each of those alone
  std::size_t durable_parts_ = 0;
  bool provisional_ = false;  // grids_ holds provisional grids, which steer but give no fix
  relative_nav::Effort effort_;
  Fusion fusion_;
};

}  // namespace canopy::device
