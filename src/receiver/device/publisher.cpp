#include "device/publisher.h"

#include "device/timed_correlator.h"
#include "relative_nav/measurements/report.h"
#include "sharing/remarks.h"

namespace canopy::device {
namespace {

constexpr double kFrontEndDelayS = 0.002;
constexpr double kMostSampleWaitS = 0.06;
// For making a part, and for a sync that is slower than the last ones.
constexpr double kCutMarginS = 0.025;
// Of one step. The correlator holds its samples for no longer, so a search loses none that it could still
// use.
constexpr LocalNs kLongestSearchNs = 400 * kNsPerMs;
constexpr LocalNs kLongestWindowStepNs = 500 * kNsPerMs;
constexpr double kLatestSearchS = 1.2;
// To give way forfeits a slice of 30 ms. With shorter turns, one busy program would starve a search.
constexpr LocalNs kScanTurnNs = 5 * kNsPerMs;
constexpr LocalNs kSampleWaitStepNs = 4 * kNsPerMs;

}  // namespace

void Publisher::begin(const Reference& clock, const Timetable& table) {
  clock_ = clock;
  table_ = table;
  writer_.begin();
  cuts_ = served_parts_ = 0;
  has_grid_ = is_provisional_ = was_cut_short_ = false;
  unlogged_ = hal::Reason::kLogFailing;
  phase_ = Phase::kCorrelating;
}

// On a crowded core, scans get mainly the time that is left by the devices which have found a signal.
void Publisher::give_way() {
  hal::Scheduler* const scheduler = context_.ports.scheduler;
  if (scheduler == nullptr || !table_.is_crowded || now() - std::max(gave_way_at_, step_began_) < kScanTurnNs)
    return;
  scheduler->give_way();
  gave_way_at_ = now();
}

void Publisher::correlate(bool may_wait) {
  // A search that ran on past the answer's time would cost the next window, in which its find is tried.
  const LocalNs until =
      std::clamp(clock_.local_at(kLatestSearchS), step_began_, step_began_ + kLongestSearchNs);
  const auto has_time = [&] {
    const bool is_early = now() <= until;
    was_cut_short_ |= !is_early;
    return is_early;
  };
  TimedCorrelator for_searches(context_.ports.correlator, has_time, [this] { give_way(); });
  TimedCorrelator for_window(context_.ports.correlator,
                             [&] { return now() <= step_began_ + kLongestWindowStepNs; });
  context_.navigator.advance(for_window, for_searches, may_wait);
}

void Publisher::step() {
  step_began_ = now();
  writer_.poll(now());
  const bool was_correlating = phase_ == Phase::kCorrelating;
  while (phase_ == Phase::kCorrelating && has_reached(table_.sent_s[cuts_])) cut_sent_part();
  if (phase_ == Phase::kCorrelating) serve_turn();
  if (phase_ == Phase::kLogging) publish();
  // On a slow CPU, the sync that has just begun would end long before the correlating, and the message would
  // wait.
  if (was_correlating && phase_ == Phase::kLogging && table_.is_hurried) return;
  if (phase_ == Phase::kOwnPart && has_reached(table_.own_s)) cut_own_part();
  correlate(!table_.is_hurried);
}

std::optional<LocalNs> Publisher::next_step(LocalNs present) const {
  if (phase_ == Phase::kDone) return std::nullopt;
  if (phase_ == Phase::kLogging) return clock_.local_at(table_.send_by_s);
  const double to_s = phase_ == Phase::kOwnPart ? table_.own_s : table_.sent_s[cuts_];
  const LocalNs cutoff = clock_.local_at(to_s + kFrontEndDelayS);
  return present < cutoff ? cutoff : present + kSampleWaitStepNs;
}

bool Publisher::is_syncing() {
  writer_.poll(now(), false);
  return writer_.pending();
}

void Publisher::count_into(Health& health) const {
  health.grids_published = published_;
  health.grids_withheld = withheld_;
}

// Whether a part can be cut at `to_s`: its samples have come, or it can wait for them no longer. A part that
// lacks its last blocks is worth more than one whose sync ends after the fusion.
bool Publisher::has_reached(double to_s) const {
  const double answer_s = table_.fuse_s + table_.sync_wait_s;
  const double latest_s = std::max(answer_s - writer_.lag_s() - kCutMarginS, to_s + kFrontEndDelayS);
  return context_.ports.correlator.end_sample() > hal::sample_at_or_before(clock_.local_at(to_s)) + 1 ||
         now() >= clock_.local_at(std::min({to_s + kMostSampleWaitS, latest_s, answer_s}));
}

void Publisher::cut_sent_part() {
  Navigator& navigator = context_.navigator;
  correlate();
  const double to_s = table_.sent_s[cuts_++];
  const bool is_last = cuts_ == table_.sent_s.size();
  if (is_last) {
    shortlist_ = navigator.finish_searches();
    phase_ = Phase::kLogging;
  }
  const auto part = navigator.cut(is_last ? Navigator::Part::kLastSent : Navigator::Part::kEarly, to_s);
  navigator.extend_part(!is_last ? table_.sent_s[cuts_] : table_.own_s > to_s ? table_.own_s : table_.end_s);
  if (!part) return;
  has_grid_ = submit(*part) || has_grid_;
  is_provisional_ = !has_grid_ && is_last && part->part == hal::kFirstPart && context_.link != nullptr;
  if (is_provisional_) writer_.submit_provisional(*part, now());
}

// The part is logged only if its sync can start at once, and so end before the fusion. Otherwise no fix names
// it, and it serves only to steer and to watch the own signal.
void Publisher::cut_own_part() {
  Navigator& navigator = context_.navigator;
  correlate();
  phase_ = Phase::kDone;
  const auto part = navigator.cut(Navigator::Part::kOwn, table_.own_s);
  navigator.extend_part(table_.end_s);
  const bool is_in_time = table_.logs_own_part &&
                          (table_.is_hurried || now() < clock_.local_at(table_.fuse_s + table_.sync_wait_s));
  if (part && is_in_time && named_parts() > 0 && !writer_.pending()) submit(*part);
}

// False if the epoch cannot be named. The log may still refuse a part that can.
bool Publisher::submit(const hal::GridRecord& part) {
  EpochGuard& guard = context_.guard;
  const LocalNs present = now();
  const bool can_log = guard.can_log(clock_) && guard.has_begun(clock_, present);
  const bool is_taken = can_log && writer_.submit(part, guard.oldest_unused(present), present);
  if (part.part == hal::kFirstPart) {
    const bool is_late =
        present > clock_.local_at(std::min(part.to_ms * 1e-3 + kMostSampleWaitS + kCutMarginS,
                                           table_.fuse_s - kCutMarginS / 2));
    const hal::Reason objection = guard.objection(clock_.epoch);
    unlogged_ = is_taken                          ? (is_late ? hal::Reason::kLate : hal::Reason::kLogFailing)
                : objection != hal::Reason::kNone ? objection
                : can_log                         ? hal::Reason::kStarting
                                                  : hal::Reason::kFindingTime;
  }
  return can_log;
}

// With the sum of the durable parts, if there are any.
link::Message Publisher::durable_message() {
  const NamedGrid* const sum = context_.navigator.own_sum(writer_.durable_parts());
  link::Message message = sum != nullptr ? remarks_of(sum->grid) : link::Message{};
  (is_provisional_ ? message.provisional_grid : message.grid) = writer_.durable();
  // Only the log marks a provisional grid by its part. A message has a section for it.
  if (message.provisional_grid) message.provisional_grid->part = hal::kFirstPart;
  const LocalNs present = now();
  message.report = context_.neighbourhood.make_report(present);
  message.calm = context_.neighbourhood.make_calm(present);
  message.datum = context_.neighbourhood.make_datum();
  message.requests.predictions = context_.navigator.records().needs_predictions();
  message.requests.searches = context_.navigator.has_new_find();
  message.requests.rounds =
      context_.navigator.needs_ranges() && context_.neighbourhood.lacks_its_peers_timestamps();
  message.requests.signal_blocks = context_.navigator.wanted_blocks();
  return message;
}

// Serves the slow peers, and keeps a shared channel busy with the newest durable sum until the next part
// should be durable.
void Publisher::serve_turn() {
  if (context_.link == nullptr || writer_.durable_parts() <= served_parts_) return;
  served_parts_ = writer_.durable_parts();
  const double next_s = table_.sent_s[writer_.pending() ? cuts_ - 1 : cuts_] + writer_.lag_s();
  const link::Message message = durable_message();
  context_.link->publish_to(message, context_.link_time(), table_.slow_peers);
  if (table_.takes_turns)
    context_.link->publish_until(message, context_.link_time(), clock_.local_at(next_s));
}

// Serves every peer that has had no turn. The message leaves without a grid if none is durable in time.
void Publisher::publish() {
  if (writer_.pending() && now() < clock_.local_at(table_.send_by_s)) return;
  phase_ = table_.own_s > table_.sent_s.back() ? Phase::kOwnPart : Phase::kDone;
  if (context_.link == nullptr || now() > clock_.local_at(table_.fuse_s + table_.sync_wait_s)) return;
  const bool durable = writer_.durable_parts() > 0;
  link::Message message = durable_message();
  if (has_grid_) ++(durable ? published_ : withheld_);
  if (!durable) message.shortlist = std::move(shortlist_);
  const bool is_witness = context_.navigator.is_witness();
  message.withholds_grid = !durable && is_witness;
  if (context_.link->counters().guests > 0) {
    message.report_for_guests = relative_nav::without_clocks(message.report);
    message.ride_reach_m = context_.navigator.reach_for_guests_m(writer_.durable_parts());
  }
  if (const std::size_t excess = context_.link->excess_bytes(message, context_.link_time()))
    message.report = relative_nav::shortened(message.report, excess);
  context_.link->note_signal(is_witness);
  context_.link->publish(message, context_.link_time());
}

}  // namespace canopy::device
