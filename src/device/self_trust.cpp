#include "device/self_trust.h"

#include "device/statistics.h"

namespace canopy::device {
namespace {

constexpr std::size_t kLeastToCompare = 5;
constexpr int kOutshoneEpochs = 30;
constexpr double kJumpRatio = 4;
constexpr double kRiseRatio = 3;
constexpr double kVouchedRatio = 3;
constexpr double kNoiseLoudness = 0.3;

// How many times louder the device is than any peer that is surely sound, or zero if that cannot be told.
double prominence(const NamedGrid* own, std::span<const NamedGrid* const> peers, std::size_t neighbours) {
  constexpr double kLeastLevel = 0.01;
  const std::size_t liars = std::min(most_liars(neighbours), peers.size() / 2);
  if (own == nullptr || peers.size() < kLeastToCompare || own->loudness < 2 * kNoiseLoudness) return 0;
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

}  // namespace

void SelfTrust::assess(const NamedGrid* own, std::span<const NamedGrid* const> peers, std::size_t heard) {
  company_.add_grids(peers, heard);
  outshone_epochs_ =
      own != nullptr && outshines_any(*own, peers) ? kOutshoneEpochs : std::max(outshone_epochs_ - 1, 0);
  // Even among few, since more may have come than the list shows.
  prominence_ = prominence(own, peers, company_.listed());
  const bool standing_out = prominence_ > kLoudRatio;
  const bool jumped = own != nullptr && level_ && own->loudness > jump_threshold(*level_);
  if (own != nullptr) is_over_level_ = jumped;
  // The end of a fade looks the same as a repeater that starts under one, so peers must tell which it was.
  const bool rose = own != nullptr && last_loudness_ &&
                    own->loudness > kRiseRatio * std::max(*last_loudness_, kNoiseLoudness);
  if (own != nullptr) last_loudness_ = own->loudness;
  if (jumped || rose || standing_out) doubt();
  const bool has_no_witnesses = !jumped && outshone_epochs_ == 0 && company_.is_scant();
  needs_no_witness_ = !standing_out && (!company_.is_crowd() || has_no_witnesses);
}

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

std::size_t SelfTrust::neighbours() const {
  return is_suspect() ? company_.listed_lately() : company_.listed();
}

bool SelfTrust::has_company(std::size_t peers, const Testimony& testimony) const {
  if (!company_.is_crowd() || is_vouched() || company_.is_cut_off()) return true;
  // On a lossy link the few that come in one epoch may all be liars.
  return peers >= Company::kLeast &&
         (testimony.holds_among(company_.listed()) || company_.is_nearly_all(peers));
}

}  // namespace canopy::device
