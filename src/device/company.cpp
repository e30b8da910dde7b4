#include "device/company.h"

#include <utility>

#include "device/suspects.h"

namespace canopy::device {
namespace {

constexpr std::size_t kLonelyBelow = 5;
constexpr int kLonelyEpochs = 5;
constexpr std::size_t kLeastProbes = 32;
constexpr std::size_t kMostProbes = 600;
constexpr int kCrowdedEpochs = 60;
constexpr int kVoiceEpochs = 30;
constexpr std::size_t kMostVoices = 2 * Company::kWitnesses;

void age(std::map<DeviceId, int>& heard) {
  for (auto& [peer, epochs] : heard) ++epochs;
  std::erase_if(heard, [](const auto& entry) { return entry.second > kVoiceEpochs; });
}

}  // namespace

void Company::add_readings(const hal::Readings& readings) {
  if (readings.neighbours) neighbours_ = *readings.neighbours;
  for (const hal::RangingResult& result : readings.ranging) hear(result.peer);
}

void Company::hear(DeviceId peer) {
  if (voices_.size() >= kMostVoices && !voices_.contains(peer)) return;
  if (voices_.insert_or_assign(peer, 0).second) unanswered_ = 0;
}

void Company::add_grids(std::span<const NamedGrid* const> peers, std::size_t heard) {
  for (const NamedGrid* peer : peers) {
    hear(peer->id.device);
    if (senders_.size() < Inbox::kMostSenders) senders_[peer->id.device] = 0;
  }
  age(voices_);
  age(senders_);
  const bool starved = heard <= std::max(most_liars(listed()) + 1, kLonelyBelow - 1);
  starved_epochs_ = starved ? std::min(starved_epochs_ + 1, kLonelyEpochs) : 0;
  crowded_epochs_ = listed() >= kWitnesses ? kCrowdedEpochs : std::max(crowded_epochs_ - 1, 0);
  epoch_of_period_ = (epoch_of_period_ + 1) % (kCrowdedEpochs / 2);
  if (epoch_of_period_ == 0) longest_before_ = std::exchange(longest_, 0);
  longest_ = std::max(longest_, listed());
  all_sent_grids_ = peers.size() >= std::max(kLeast, heard);
}

DeviceId Company::next_probe() {
  if (!is_crowd() || starved_epochs_ == 0 || voices_.size() >= kWitnesses) return 0;
  unanswered_ = std::min(unanswered_ + 1, kMostProbes);
  for (std::size_t tries = neighbours_.size(); tries > 0; --tries) {
    const DeviceId peer = neighbours_[probes_++ % neighbours_.size()];
    if (!voices_.contains(peer)) return peer;
  }
  return 0;
}

bool Company::is_cut_off() const {
  // Ten reachable ones among many neighbours take more probes to find.
  const std::size_t probes = std::clamp(3 * listed() / 2, kLeastProbes, kMostProbes);
  return voices_.size() < kLonelyBelow && unanswered_ >= probes;
}

// Either the device is cut off, which puts a repeater outside the envelope, or its link carries so few peers
// that their word is all that it will ever get. Those few must all have signal: if only the loud ones did,
// they could all be liars.
bool Company::is_scant() const {
  return starved_epochs_ >= kLonelyEpochs && (is_cut_off() || all_sent_grids_);
}

}  // namespace canopy::device
