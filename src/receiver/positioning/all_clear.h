// Which of the surveyed receivers' statements a device may use in an epoch, and what it then says.
#pragma once

#include "bulletin/item.h"
#include "correlation/sky.h"
#include "hal/hardware.h"
#include "integrity/measured_ionosphere.h"

namespace canopy::device {

// `statements` are genuine, and `reference` is of an epoch that the device can name. A warning comes before
// any all-clear, and otherwise the sharpest counts. Nothing if none holds here and now.
std::optional<integrity::MeasuredIonosphere> ionosphere_by(
    std::span<const std::shared_ptr<const bulletin::Item>> statements, const Reference& reference,
    const hal::Assistance& assistance, const gnss::Klobuchar& model);

// States how much longer the delay of the lowest satellite in each quarter of the sky is than the highest
// one's.
void claim_ionosphere(const integrity::MeasuredIonosphere& measured, const gnss::Klobuchar& model,
                      const Reference& reference, const Sky& sky, hal::Claims& claims);

}  // namespace canopy::device
