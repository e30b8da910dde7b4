// Takes an epoch's parts from the correlator through the log to the link, by the epoch's timetable.
#pragma once

#include <functional>

#include "device/epoch_guard.h"
#include "device/navigator.h"
#include "sharing/grid_writer.h"

namespace canopy::device {

class Publisher {
 public:
  struct Context {
    Ports ports;
    Navigator& navigator;
    EpochGuard& guard;
    relative_nav::Neighbourhood& neighbourhood;
    link::PeerLink* link;  // null if the device runs solo
    std::function<link::LinkTime()> link_time;
  };
  explicit Publisher(Context context) : context_(std::move(context)), writer_(context_.ports.log) {}

  // Starts the epoch of `clock`, which the navigator has opened with the same timetable.
  void begin(const Reference& clock, const Timetable& table);
  // Correlates the samples that have come, and cuts, logs and sends what is due.
  void step();
  // When it needs its next step. Nothing once all parts are cut and the peers are served. A sync that ends
  // brings a step of its own.
  std::optional<LocalNs> next_step(LocalNs present) const;

  // Looks at the log, and says whether a part has yet to become durable.
  bool is_syncing();
  // How many of the own parts a fix may name.
  std::size_t named_parts() const { return is_provisional_ ? 0 : writer_.durable_parts(); }
  // Why none is durable, if a part was cut.
  hal::Reason why_unlogged() const { return writer_.has_failed() ? hal::Reason::kLogFailing : unlogged_; }
  // Whether a search has lacked the time for some of its samples.
  bool was_cut_short() const { return was_cut_short_; }
  double log_lag_s() const { return writer_.lag_s(); }
  void count_into(Health& health) const;

 private:
  enum class Phase : std::uint8_t {
    kCorrelating,  // the parts that peers are sent
    kLogging,      // the last of those
    kOwnPart,      // the peers have been served, and the device's own last part is still to be cut
    kDone,
  };

  LocalNs now() const { return context_.guard.read(context_.ports.hardware); }
  bool has_reached(double to_s) const;
  void give_way();
  void correlate(bool may_wait = false);
  void cut_sent_part();
  void cut_own_part();
  bool submit(const hal::GridRecord& part);
  link::Message durable_message();
  void serve_turn();
  void publish();

  Context context_;
  GridWriter writer_;
  LocalNs step_began_ = 0;
  LocalNs gave_way_at_ = 0;
  std::uint64_t published_ = 0;
  std::uint64_t withheld_ = 0;

  // Of the open epoch.
  Phase phase_ = Phase::kDone;
  Reference clock_;
  Timetable table_;
  std::size_t cuts_ = 0;          // of the timetable's sent parts
  std::size_t served_parts_ = 0;  // that were durable at the last turn
  bool was_cut_short_ = false;    // a search
  bool has_grid_ = false;         // under the epoch's name
  bool is_provisional_ = false;   // its one part went to the log under an epoch that is only a guess
  hal::Reason unlogged_ = hal::Reason::kLogFailing;  // if its first part should not become durable
  Bytes shortlist_;
};

}  // namespace canopy::device
