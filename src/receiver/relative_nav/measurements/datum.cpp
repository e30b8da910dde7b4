#include "relative_nav/measurements/datum.h"

#include <algorithm>
#include <vector>

#include "base/bits.h"

namespace canopy::relative_nav {
namespace {

constexpr SteppedField kError{.step = 0.1, .order = 9, .most = 13'000};

}  // namespace

Bytes pack_datum(const Datum& datum) {
  Bytes bytes;
  if (!datum.is_pressure && !datum.error_m) return bytes;
  BitWriter out(bytes);
  out.put_flag(datum.is_pressure);
  out.put_flag(datum.error_m.has_value());
  if (datum.error_m) kError.put(out, *datum.error_m);
  return bytes;
}

std::optional<Datum> unpack_datum(ByteView bytes) {
  if (bytes.empty()) return Datum();
  BitReader in(bytes);
  Datum datum{in.get_flag()};
  if (in.get_flag()) datum.error_m = kError.get(in);
  return in.ok() ? std::optional(datum) : std::nullopt;
}

DatumShifts::DatumShifts(const Datum& own, std::span<const Datum> peers) : own_(own) {
  for (const bool is_pressure : {false, true}) {
    std::vector<double> errors_m;
    for (const Datum& peer : peers) {
      if (peer.is_pressure == is_pressure && peer.error_m) errors_m.push_back(*peer.error_m);
    }
    if (errors_m.empty()) continue;
    const auto median = errors_m.begin() + std::ssize(errors_m) / 2;
    std::ranges::nth_element(errors_m, median);
    errors_m_[is_pressure ? 1 : 0] = *median;
  }
  if (own.error_m) errors_m_[own.is_pressure ? 1 : 0] = own.error_m;
}

std::optional<double> DatumShifts::shift_m(const Datum& peer) const {
  if (!own_.error_m && !peer.error_m && peer.is_pressure == own_.is_pressure) return 0;
  const std::optional<double> from_m = peer.error_m ? peer.error_m : errors_m_[peer.is_pressure ? 1 : 0];
  const std::optional<double> to_m = own_.error_m ? 0 : errors_m_[own_.is_pressure ? 1 : 0];
  return from_m && to_m ? std::optional(*to_m - *from_m) : std::nullopt;
}

}  // namespace canopy::relative_nav
