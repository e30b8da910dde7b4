// Which of the surveyed receivers' statements a device may use in an epoch, and what it then says.
#pragma once

#include "bulletin/item.h"
#include "correlation/sky.h"
#include "fusion/position.h"
#include "hal/hardware.h"
#include "integrity/measured_ionosphere.h"

namespace canopy::device {

// `statements` are genuine, and `reference` is of an epoch that the device can name. A warning comes before
// any all-clear, and otherwise the sharpest counts. Nothing if none holds here and now.
std::optional<integrity::MeasuredIonosphere> ionosphere_by(
    std::span<const std::shared_ptr<const bulletin::Item>> statements, const Reference& reference,
    const hal::Assistance& assistance, const gnss::Klobuchar& model);

// The step that takes a measured ionosphere out of a solution's horizontal position, and that step's error.
struct IonosphereCorrection {
  Vec2 step_m = Vec2::Zero();
  Mat2 error_m2 = Mat2::Zero();
};
// Only what stands out of the statement's own error counts, so a calm sky adds no noise to a fix.
IonosphereCorrection correction_of(const Solution& solution,
                                   const std::optional<integrity::MeasuredIonosphere>& measured);

// States how much longer the delay of the lowest satellite in each quarter of the sky is than the highest
// one's.
void claim_ionosphere(const integrity::MeasuredIonosphere& measured, const gnss::Klobuchar& model,
                      const Reference& reference, const Sky& sky, hal::Claims& claims);

}  // namespace canopy::device
