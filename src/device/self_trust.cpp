#include "device/self_trust.h"

#include "device/statistics.h"

namespace canopy::device {
namespace {

// Within the integrity envelope, a device under a repeater has at least this many sound neighbours.
constexpr std::size_t kWitnesses = 10;
constexpr std::size_t kLonelyBelow = 5;
constexpr std::size_t kLeastCompany = 3;
constexpr int kLonelyEpochs = 5;
constexpr std::size_t kLeastProbes = 32;
constexpr std::size_t kMostProbes = 600;
// Neighbour lists are late, so those who have left may be back before the list shows it.
constexpr int kCrowdedEpochs = 60;
constexpr int kVoiceEpochs = 30;
constexpr std::size_t kMostVoices = 2 * kWitnesses;
constexpr double kJumpRatio = 4;
constexpr double kRiseRatio = 3;
constexpr double kVouchedRatio = 3;
constexpr double kNoiseLoudness = 0.3;

// How many times louder the device is than any peer that is surely sound, or zero if that cannot be told.
double prominence(const NamedGrid* own, std::span<const NamedGrid* const> peers, std::size_t neighbours) {
  constexpr double kLeastLevel = 0.01;
  const std::size_t liars = std::min(most_liars(neighbours), peers.size() / 2);
  if (own == nullptr || peers.size() < kLonelyBelow || own->loudness < 2 * kNoiseLoudness) return 0;
  std::vector<double> levels;
  levels.reserve(peers.size());
  for (const NamedGrid* peer : peers) levels.push_back(net_loudness(peer->loudness, peer->grid.looks));
  return own->loudness / std::max(kLeastLevel, ranked(levels, levels.size() - 1 - liars));
}

// Near open-sky power the signals raise the noise floor themselves, and a repeater shows less than it adds.
double jump_threshold(double level) {
  constexpr double kOpenSky = 550;
  return std::min(kJumpRatio * std::max(level, kNoiseLoudness), std::max(1.5 * level, kOpenSky));
}

bool outshines_any(const NamedGrid& own, std::span<const NamedGrid* const> peers) {
  return std::ranges::any_of(peers, [&](const NamedGrid* peer) {
    return own.loudness > kLoudRatio * std::max(peer->loudness, kNoiseLoudness);
  });
}

void age(std::map<DeviceId, int>& heard) {
  for (auto& [peer, epochs] : heard) ++epochs;
  std::erase_if(heard, [](const auto& entry) { return entry.second > kVoiceEpochs; });
}

}  // namespace

void SelfTrust::add_readings(const hal::Readings& readings) {
  if (readings.neighbours) neighbours_ = *readings.neighbours;
  for (const hal::RangingResult& result : readings.ranging) hear(result.peer);
}

void SelfTrust::hear(DeviceId peer) {
  if (voices_.size() >= kMostVoices && !voices_.contains(peer)) return;
  if (voices_.insert_or_assign(peer, 0).second) unanswered_ = 0;
}

DeviceId SelfTrust::next_probe() {
  if (is_vouched() || crowded_epochs_ == 0 || starved_epochs_ == 0) return 0;
  if (voices_.size() >= kWitnesses) return 0;
  unanswered_ = std::min(unanswered_ + 1, kMostProbes);
  for (std::size_t tries = neighbours_.size(); tries > 0; --tries) {
    const DeviceId peer = neighbours_[probes_++ % neighbours_.size()];
    if (!voices_.contains(peer)) return peer;
  }
  return 0;
}

// Either the device is cut off, which puts a repeater outside the envelope, or its link carries so few peers
// that their word is all that it will ever get. Those few must all have signal: if only the loud ones did,
// they could all be liars.
bool SelfTrust::has_no_witnesses(std::size_t grids, std::size_t heard) const {
  if (starved_epochs_ < kLonelyEpochs) return false;
  return is_cut_off() || (grids >= kLeastCompany && grids >= heard);
}

bool SelfTrust::is_cut_off() const {
  // Ten reachable ones among many neighbours take more probes to find.
  const std::size_t probes = std::clamp(3 * neighbours_.size() / 2, kLeastProbes, kMostProbes);
  return voices_.size() < kLonelyBelow && unanswered_ >= probes;
}

bool SelfTrust::has_company(std::size_t peers, const Testimony& testimony) const {
  if (crowded_epochs_ == 0 || is_vouched() || is_cut_off()) return true;
  // On a lossy link the few that come in one epoch may all be liars, but not most of those that have come
  // lately.
  return peers >= kLeastCompany &&
         (testimony.holds_among(neighbours_.size()) || 4 * peers >= 3 * senders_.size());
}

void SelfTrust::assess(const NamedGrid* own, std::span<const NamedGrid* const> peers, std::size_t heard) {
  for (const NamedGrid* peer : peers) {
    hear(peer->id.device);
    if (senders_.size() < Inbox::kMostSenders) senders_[peer->id.device] = 0;
  }
  age(voices_);
  age(senders_);
  const bool starved = heard <= std::max(most_liars(neighbours_.size()) + 1, kLonelyBelow - 1);
  starved_epochs_ = starved ? std::min(starved_epochs_ + 1, kLonelyEpochs) : 0;
  crowded_epochs_ = neighbours_.size() >= kWitnesses ? kCrowdedEpochs : std::max(crowded_epochs_ - 1, 0);
  crowd_ = std::max(crowd_, neighbours_.size() + 1) - 1;
  outshone_epochs_ =
      own != nullptr && outshines_any(*own, peers) ? kVoiceEpochs : std::max(outshone_epochs_ - 1, 0);
  // Even among few, since more may have come than the list shows.
  prominence_ = prominence(own, peers, neighbours_.size());
  const bool standing_out = prominence_ > kLoudRatio;
  const bool jumped = own != nullptr && level_ && own->loudness > jump_threshold(*level_);
  // The end of a fade looks the same as a repeater that starts under one, so peers must tell which it was.
  const bool rose = own != nullptr && last_loudness_ &&
                    own->loudness > kRiseRatio * std::max(*last_loudness_, kNoiseLoudness);
  if (own != nullptr) last_loudness_ = own->loudness;
  if (jumped || rose || standing_out) doubt();
  needs_no_witness_ =
      !standing_out &&
      (crowded_epochs_ == 0 || (!jumped && outshone_epochs_ == 0 && has_no_witnesses(peers.size(), heard)));
}

bool SelfTrust::is_sound() const { return is_vouched() || needs_no_witness_; }

void SelfTrust::vouch(const NamedGrid& own, const Testimony& testimony) {
  // The gate lets a repeater pass that is only a few tens of metres off.
  if (prominence_ < kVouchedRatio) testimony_ = std::max(testimony_, testimony);
  if (!is_vouched()) return;
  // It rises slowly, so that a repeater cannot raise it in steps, and falls more slowly, so that the end of a
  // fade is no jump.
  const double level = level_.value_or(own.loudness);
  level_ = level + (own.loudness > level ? 0.2 * std::min(own.loudness - level, level)
                                         : 0.01 * (own.loudness - level));
}

}  // namespace canopy::device
