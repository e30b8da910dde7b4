#include "generator/phasor.h"

namespace canopy::generator {

const std::array<Complex, kPhasorSteps> kPhasors = [] {
  std::array<Complex, kPhasorSteps> table;
  for (int k = 0; k < kPhasorSteps; ++k) table[k] = Complex(std::polar(1.0, 2 * kPi * k / kPhasorSteps));
  return table;
}();

}  // namespace canopy::generator
