#include "link/pulse.h"

#include <algorithm>

namespace canopy::link {
namespace {

// In this time most senders show both kinds of datagram, if one in ten or more is of each kind.
constexpr double kMemoryS = 10;

bool is_late(const Voice& voice) { return voice.least_transit_s > kWitnessDelayS; }

}  // namespace

void Pulse::note(const Sample& sample, std::size_t neighbours) {
  if (heard_.empty() && std::ranges::none_of(sample.voices, is_late)) return;
  for (const Voice& voice : sample.voices) {
    if (!voice.is_fresh || !voice.is_dated) continue;
    Heard& heard = heard_[voice.from];
    (is_late(voice) ? heard.late_s : heard.timely_s) = voice.read_s;
  }
  const auto is_recent = [&](std::optional<double> at_s) {
    return at_s && std::abs(sample.age_s - *at_s) < kMemoryS;
  };
  std::erase_if(heard_, [&](const auto& entry) {
    return !is_recent(entry.second.timely_s) && !is_recent(entry.second.late_s);
  });
  const auto varying = std::ranges::count_if(heard_, [&](const auto& entry) {
    return is_recent(entry.second.timely_s) && is_recent(entry.second.late_s);
  });
  // A neighbour without a place is never heard, and so never excluded. Pulses take up to a third of the
  // places.
  const bool has_room = is_wanted_ ? sample.places >= neighbours : 2 * sample.places >= 3 * neighbours;
  is_wanted_ = has_room && 2 * varying > std::ssize(heard_);
}

void Pulse::note_message(LocalNs now) { due_ = now + kNsPerSecond / 2; }

bool Pulse::take_due(LocalNs now) {
  if (!due_ || now < *due_) return false;
  due_.reset();
  return is_wanted_;
}

}  // namespace canopy::link
