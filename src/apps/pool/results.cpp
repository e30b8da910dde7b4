#include "pool/results.h"

#include "device/timetable.h"

namespace canopy::pool {
namespace {

// At the epoch, or else the next that the track has, or else its last. The track is not empty.
const gnss::Geodetic& near(const std::map<Epoch, gnss::Geodetic>& track, Epoch epoch) {
  const auto found = track.lower_bound(epoch);
  return found != track.end() ? found->second : track.rbegin()->second;
}

}  // namespace

void Results::miss_until(Epoch first, Epoch end, hal::Reason reason) {
  for (Epoch epoch = next_.value_or(first); epoch < end; ++epoch) {
    records_.add_output(hal::missed(receiver_.id, epoch, reason), (device::kDeadlineS - 1) * 1000);
  }
}

void Results::add(const hal::Output& output, double latency_ms, Epoch first) {
  miss_until(first, output.epoch, next_ ? hal::Reason::kSkipped : hal::Reason::kSearching);
  next_ = output.epoch + 1;
  records_.add_output(output, latency_ms);
  if (output.status == hal::Status::kFix) {
    fixes_[output.epoch] = output.fix.position;
  } else {
    ++reasons_[output.reason_code];
  }
}

std::optional<hal::Reason> Results::why_no_fix() const {
  if (!fixes_.empty()) return {};
  if (reasons_.empty()) return hal::Reason::kSearching;
  return std::ranges::max_element(reasons_, {}, [](const auto& entry) { return entry.second; })->first;
}

// Without truth, the device's own fixes put it on the report's map, and run.json says that nothing is scored.
records::Place Results::place_at(Epoch epoch) const {
  const bool has_truth = receiver_.has_truth() && !receiver_.truth_is_void;
  const auto& track = has_truth ? receiver_.true_track : fixes_;
  const gnss::Geodetic place = has_truth && receiver_.true_place ? *receiver_.true_place
                               : track.empty()                   ? receiver_.settings.position
                                                                 : near(track, epoch);
  return {place.lat_deg, place.lon_deg, place.height_m};
}

void Results::finish(EpochSpan epochs, int receivers) {
  miss_until(epochs.first, epochs.end, next_ ? hal::Reason::kSkipped : hal::Reason::kSearching);
  for (Epoch epoch = epochs.first; epoch < epochs.end; ++epoch) {
    const bool known =
        (receiver_.true_place && !receiver_.truth_is_void) || receiver_.true_track.contains(epoch);
    records::TruthLine truth;
    truth.device = receiver_.id;
    truth.epoch = epoch;
    truth.venue = venue_;
    truth.age_s = static_cast<double>(epoch - epochs.first + 1);
    truth.running = known || !receiver_.has_truth();  // a hole in a true track counts for nothing
    truth.covered = known;
    truth.place = place_at(epoch);
    truth.link_bytes = static_cast<double>(link_bytes_[epoch - epochs.first]);
    truth.cluster = receivers;
    records_.add_truth(truth);
  }
}

}  // namespace canopy::pool
