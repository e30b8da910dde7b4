// What a barometer's height counts from. Neighbours' drivers can differ in that by hundreds of metres.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/bytes.h"

namespace canopy::relative_nav {

struct Datum {
  // The height is the standard atmosphere's, and not one above the ellipsoid.
  bool is_pressure = false;
  // By how much a reference barometer shows it to be too high.
  std::optional<double> error_m{};

  bool operator==(const Datum&) const = default;
};

// Empty for a plain height.
Bytes pack_datum(const Datum& datum);
// Nothing if it is cut short.
std::optional<Datum> unpack_datum(ByteView bytes);

// Brings peers' heights to this device's datum, which is the ellipsoid if it has a reference.
class DatumShifts {
 public:
  DatumShifts(const Datum& own, std::span<const Datum> peers);

  // What to add to a reading. Nothing if no reference ties its datum to this device's.
  std::optional<double> shift_m(const Datum& peer) const;

 private:
  Datum own_;
  // By `is_pressure`: the error of a barometer that has no reference, as the others of its kind show it.
  std::array<std::optional<double>, 2> errors_m_{0, std::nullopt};
};

}  // namespace canopy::relative_nav
