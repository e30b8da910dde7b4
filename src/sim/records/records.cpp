#include "records/records.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <array>

#include "records/text.h"

namespace canopy::records {

std::uint64_t payload_hash(ByteView payload) {
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> digest{};
  crypto_generichash(digest.data(), digest.size(), payload.data(), payload.size(), nullptr, 0);
  std::uint64_t hash = 0;
  for (std::size_t k = 0; k < sizeof hash; ++k) hash = hash << 8U | digest[k];
  return hash;
}

bool TruthLine::covers(const std::vector<DeviceId>& senders) const {
  return covered && std::ranges::find_first_of(senders, uncovering_peers) == senders.end();
}

std::vector<DeviceId> OutputLine::senders() const {
  std::vector<DeviceId> devices;
  devices.reserve(grids.size());
  for (const GridName& grid : grids) devices.push_back(grid.device);
  return devices;
}

std::string RunInfo::without_copy_number(const std::string& venue) const {
  if (std::ranges::find(dotted_venues, venue) != dotted_venues.end() ||
      std::ranges::find(events, venue, &EventInfo::venue) != events.end())
    return venue;
  const std::size_t dot = venue.rfind('.');
  const bool numbered =
      dot != std::string::npos && parse_number<unsigned>(std::string_view(venue).substr(dot + 1));
  return numbered ? venue.substr(0, dot) : venue;
}

DeviceId parse_device(std::string_view text) {
  const auto id = parse_number<DeviceId>(text);
  if (!id) throw InputError(fmt::format("\"{}\" is not a device's number", text));
  return *id;
}

GridName parse_grid_name(std::string_view text) {
  if (const auto fields = split<3>(text, '/')) {
    const auto device = parse_number<DeviceId>((*fields)[0]);
    const auto epoch = parse_number<Epoch>((*fields)[1]);
    if (device && *device != 0 && epoch) return {*device, *epoch, std::string((*fields)[2])};
  }
  return {0, 0, std::string(text)};
}

std::string to_string(const GridName& name) {
  return name.device == 0 ? name.part : fmt::format("{}/{}/{}", name.device, name.epoch, name.part);
}

OutputLine output_line(const hal::Output& output, double latency_ms) {
  OutputLine line;
  line.device = output.device;
  line.epoch = output.epoch;
  line.status = output.status;
  line.reason = output.reason;
  line.reason_code = hal::reason_code(output.reason_code);
  line.latency_ms = latency_ms;
  line.estimate = output.estimate;
  if (output.status != hal::Status::kFix) return line;

  const hal::Fix& fix = output.fix;
  line.pooled = fix.peers > 0;
  line.peers = fix.peers;
  line.coherent = fix.coherent;
  line.place = Place{fix.position.lat_deg, fix.position.lon_deg, fix.position.height_m};
  line.bound_h_m = fix.bound_h_m;
  line.bound_v_m = fix.bound_v_m;
  line.sound_bound_h_m = fix.sound_bound_h_m > 0 ? fix.sound_bound_h_m : fix.bound_h_m;
  line.sound_bound_v_m = fix.sound_bound_v_m > 0 ? fix.sound_bound_v_m : fix.bound_v_m;
  line.bound_h_hypothesis = fix.bound_h_hypothesis;
  line.bound_v_hypothesis = fix.bound_v_hypothesis;
  line.sound_bound_h_hypothesis = fix.sound_bound_h_hypothesis;
  line.bound_cause = output.bound_cause;
  line.confidence = fix.confidence;
  line.radius95_m = fix.radius95_m;
  line.floor = fix.floor;
  if (fix.has_horizontal_velocity()) line.velocity_enu_m_s.head<2>() = fix.velocity_enu_m_s.head<2>();
  if (fix.has_velocity) line.velocity_enu_m_s.z() = fix.velocity_enu_m_s.z();
  for (const hal::GridId& grid : fix.grids) line.grids.push_back({grid.device, grid.epoch, {grid.part}});
  for (const hal::SatelliteReading& reading : fix.satellites) {
    line.satellites.push_back(
        {reading.prn, reading.code_phase_chips, reading.doppler_hz, reading.cn0_dbhz, reading.system});
  }
  return line;
}

LoggedGrid logged_grid(DeviceId device, const hal::GridRecord& record) {
  return {{device, record.epoch, {record.part}},
          record.satellites,
          record.from_ms,
          record.to_ms,
          payload_hash(record.published())};
}

}  // namespace canopy::records
