#include "device/anchor_exposure.h"

#include <utility>

#include "integrity/anchor_speed.h"

namespace canopy::device {

void AnchorExposure::begin(Epoch epoch, LocalNs fix_at) {
  // Either count may have stepped.
  const double passed_s =
      std::max({static_cast<double>(epoch - std::exchange(epoch_, epoch)),
                static_cast<double>(fix_at - std::exchange(fix_at_, fix_at)) * 1e-9, 1.0});
  if (!round_) return;
  round_->age_s += passed_s;
  round_->ride_m += passed_s * integrity::AnchorSpeed::kFastestMS;
  if (round_->ride_m > integrity::kEnvelope.assistance_m) round_.reset();
}

// An older round agrees with almost any fix, since the device may have ridden there.
void AnchorExposure::note_agreement(const AnchorEvidence& round) {
  constexpr double kFreshS = 1.5;
  if (round.age_s < kFreshS && round_ && round.age_s < round_->age_s - 0.5) round_.reset();
}

}  // namespace canopy::device
