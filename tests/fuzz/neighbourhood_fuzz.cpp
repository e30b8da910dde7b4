// A neighbourhood fed any reports from a few peers. Whatever it then states must be numbers.

#include <cstdlib>

#include "base/bytes.h"
#include "relative_nav/measurements/report.h"
#include "relative_nav/neighbourhood.h"

namespace {

using namespace canopy;
using namespace canopy::relative_nav;

constexpr DeviceId kDevices = 12;

// Well formed and on time, so that its values reach the solvers.
Bytes plausible_report(ByteReader& reader, LocalNs now) {
  Report report{now,
                {0.1 * reader.get<std::int8_t>(), 0.1 * reader.get<std::int8_t>()},
                reader.get<std::uint8_t>(),
                {}};
  for (int count = reader.get<std::uint8_t>() % 10; count > 0; --count) {
    report.rangings.push_back({static_cast<DeviceId>(reader.get<std::uint8_t>() % kDevices + 1),
                               now - count * 100 * kNsPerMs,
                               static_cast<std::uint32_t>(int{reader.get<std::int8_t>()}),
                               square(reader.get<std::uint8_t>()) / 16});
  }
  return pack(report);
}

void solve_and_check(Neighbourhood& neighbourhood, ByteReader& reader, LocalNs now) {
  std::vector<SkyPosition> sky(reader.get<std::uint8_t>() % kDevices);
  for (std::size_t i = 0; i < sky.size(); ++i) {
    sky[i] = {static_cast<DeviceId>(i + 1),
              {reader.get<std::int8_t>(), reader.get<std::int8_t>()},
              10,
              {},
              SkyError{12, 5, 4}};
  }
  neighbourhood.solve(now - 750 * kNsPerMs, now - 180 * kNsPerMs, sky);
  std::vector<Share> shares;
  for (DeviceId id = 1; id <= kDevices; ++id) {
    shares.push_back({id, 1.0 / kDevices});
    const std::optional<Relative> relative = neighbourhood.relative(id);
    if (relative &&
        !std::isfinite(relative->offset_m.sum() + relative->offset_sigma_m + relative->velocity_m_s.sum() +
                       relative->clock_rate + relative->clock_sigma_m + relative->clock_rate_sigma)) {
      std::abort();
    }
  }
  const GeometryError error = neighbourhood.geometry_error(shares, {2, true, true, 100});
  if (!std::isfinite(error.expected_m2.sum() + error.overbound_m2.sum() + error.ambiguity_m)) std::abort();
  if (!neighbourhood.own_motion().travel_m.allFinite()) std::abort();
  neighbourhood.prepare(now);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ByteReader reader({data, size});
  Neighbourhood neighbourhood(1);
  LocalNs now = 1000 * kNsPerSecond;
  while (reader.remaining() > 0) {
    const auto command = reader.get<std::uint8_t>();
    const DeviceId from = command % 16;
    if (from == 0) {
      now += kNsPerSecond;
      solve_and_check(neighbourhood, reader, now);
    } else if (command >= 224) {
      neighbourhood.add_report(from, reader.get_bytes(reader.get<std::uint8_t>() % 110), now);
    } else {
      neighbourhood.add_report(from, plausible_report(reader, now), now);
    }
  }
  solve_and_check(neighbourhood, reader, now + kNsPerSecond);
  return 0;
}
