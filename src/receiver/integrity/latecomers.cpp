#include "integrity/latecomers.h"

#include <algorithm>
#include <cmath>

#include "integrity/late_link.h"
#include "integrity/past_witnesses.h"
#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// Each witness sends a datagram a second.
constexpr int kMostLost = kMostLostInARow;
// At no one rate of loss are some of five heard in each of so many epochs, and the rest in none, with more
// than a rare threat's risk. The likeliest case is that one is lost, at a rate of a fifth.
const int kSteadyEpochs = static_cast<int>(std::ceil(std::log(kRareRisk) / std::log(0.2 * std::pow(0.8, 4))));

}  // namespace

std::size_t Latecomers::count(const link::Sample& sample, bool is_link_late) {
  since_arrival_ = std::min(since_arrival_, kMostLost) + 1;
  for (auto& [id, heard] : heard_) ++heard.quiet_epochs;
  for (const link::Voice& voice : sample.voices) {
    // Anyone can replay an old datagram, so that shows no one.
    if (is_late(voice) && !voice.is_fresh) continue;
    Heard& heard = heard_[voice.from];
    heard.was_away = heard.was_away || heard.quiet_epochs > kEnvelope.later_inquiry_s;
    heard.quiet_epochs = 0;
    heard.late.hear(voice);
  }
  for (auto& [id, heard] : heard_) {
    heard.late.advance_to(sample.age_s);
    const bool is_excluded = is_link_late && heard.late.excludes_for_window();
    if (heard.was_away && !is_excluded) since_arrival_ = 0;
    heard.was_away = is_excluded;
  }
  erase_if(heard_, [](const auto& entry) { return entry.second.quiet_epochs > kMostLost; });
  // A delay alone can leave one epoch without a datagram.
  const auto has_gap = [&](const auto& entry) {
    return entry.second.quiet_epochs > 1 && entry.second.quiet_epochs <= since_arrival_;
  };
  is_steady_ = (is_steady_ || since_arrival_ == 0) && std::ranges::none_of(heard_, has_gap);
  if (!sample.is_discovered || since_arrival_ > (is_steady_ ? kSteadyEpochs : kMostLost)) return 0;
  // Each of them has lost a datagram in every epoch since then.
  return std::min(static_cast<std::size_t>(kMostLost / std::max(since_arrival_, 1)),
                  kEnvelope.repeater_devices - 1);
}

}  // namespace canopy::integrity
