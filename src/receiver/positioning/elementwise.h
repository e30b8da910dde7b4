// Functions of whole lists, with vector instructions chosen at run time. They are good to four units of the
// last place, and several times as quick as the C library's.
#pragma once

#include <Eigen/Core>

namespace canopy::device {

// Each replaces the values. An angle must be under 39,000 in size, and the logarithm's argument positive.
void take_sines(Eigen::Ref<Eigen::ArrayXd> values);
void take_cosines(Eigen::Ref<Eigen::ArrayXd> values);
void take_logarithms(Eigen::Ref<Eigen::ArrayXd> values);

}  // namespace canopy::device
