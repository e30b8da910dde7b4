#include <fmt/format.h>

#include <cmath>

#include "client/calendar.h"
#include "client/geoid.h"
#include "client/json.h"
#include "gnss/signal.h"

namespace canopy::client {
namespace {

void put_integer(std::string& out, std::int64_t value) {
  const fmt::format_int digits(value);
  out.append(digits.data(), digits.size());
}

// By way of an integer, which is several times faster than formatting a double to a precision.
template <int Decimals>
void put_fixed(std::string& out, double value) {
  std::int64_t unit = 1;
  for (int i = 0; i < Decimals; ++i) unit *= 10;
  const double scaled = std::round(value * static_cast<double>(unit));
  if (!(std::abs(scaled) < 1e18)) {
    out += "null";
    return;
  }
  if (scaled < 0) out += '-';
  const auto magnitude = static_cast<std::int64_t>(std::abs(scaled));
  put_integer(out, magnitude / unit);
  const std::size_t point = out.size();
  put_integer(out, unit + magnitude % unit);
  out[point] = '.';
}

template <int Decimals>
void put_member(std::string& out, std::string_view lead, double value) {
  out += lead;
  put_fixed<Decimals>(out, value);
}

void put_vector(std::string& out, std::string_view lead, const Vec3& vector) {
  out += lead;
  put_member<3>(out, "[", vector.x());
  put_member<3>(out, ",", vector.y());
  put_member<3>(out, ",", vector.z());
  out += ']';
}

void put_text(std::string& out, std::string_view text) {
  for (const char c : text) {
    if (c == '"' || c == '\\') out += '\\';
    if (static_cast<unsigned char>(c) < ' ') {
      out += fmt::format("\\u{:04x}", static_cast<int>(c));
    } else {
      out += c;
    }
  }
}

// Left out if the text is empty.
void put_text_member(std::string& out, std::string_view name, std::string_view text) {
  if (text.empty()) return;
  out.append(",\"").append(name).append("\":\"");
  put_text(out, text);
  out += '"';
}

void put_excluded(std::string& out, std::span<const gnss::SatelliteId> excluded) {
  if (excluded.empty()) return;
  put_text_member(out, "excluded", gnss::to_string(excluded.front()));
  std::vector<std::string> others;
  for (const gnss::SatelliteId id : excluded.subspan(1)) others.push_back(gnss::to_string(id));
  if (!others.empty()) out += fmt::format(R"(,"also_excluded":["{}"])", fmt::join(others, R"(",")"));
}

void put_grid(std::string& out, const hal::GridId& id) {
  put_integer(out, id.device);
  out += '/';
  put_integer(out, id.epoch);
  out += '/';
  put_text(out, {&id.part, 1});
}

// Up to the next centimetre, and unchanged if it is on one.
double rounded_bound_m(double bound_m) { return std::ceil(bound_m * 100 - 1e-6) / 100; }

// Left out if the fix does not state it.
void put_stated_distance(std::string& out, std::string_view lead, double distance_m) {
  if (distance_m > 0 && std::isfinite(distance_m)) put_member<2>(out, lead, rounded_bound_m(distance_m));
}

void put_satellite(std::string& out, const hal::SatelliteReading& satellite) {
  out += R"({"id":")";
  out += gnss::to_string(satellite.id());
  // Rounding must not reach the end of the code, which is its start.
  const bool wraps = satellite.code_phase_chips >= gnss::signal_of(satellite.system).code_chips - 0.6e-5;
  put_member<5>(out, R"(","code_phase_chips":)", wraps ? 0 : satellite.code_phase_chips);
  put_member<2>(out, R"(,"doppler_hz":)", satellite.doppler_hz);
  put_member<1>(out, R"(,"cn0_dbhz":)", satellite.cn0_dbhz);
  if (satellite.pseudorange_m != 0) put_member<3>(out, R"(,"pseudorange_m":)", satellite.pseudorange_m);
  if (satellite.has_direction()) {
    put_member<1>(out, R"(,"elevation_deg":)", satellite.elevation_deg);
    put_member<1>(out, R"(,"azimuth_deg":)", satellite.azimuth_deg);
  }
  out += '}';
}

void put_fix(std::string& out, const hal::Fix& fix, std::string_view bound_cause) {
  out += fix.peers > 0 ? R"(,"mode":"pooled","peers":)" : R"(,"mode":"solo","peers":)";
  put_integer(out, fix.peers);
  out += fix.coherent ? R"(,"fusion":"coherent")" : R"(,"fusion":"noncoherent")";
  put_member<9>(out, R"(,"lat_deg":)", fix.position.lat_deg);
  put_member<9>(out, R"(,"lon_deg":)", fix.position.lon_deg);
  put_member<3>(out, R"(,"height_m":)", fix.position.height_m);
  append_fix_summary(out, fix);
  put_text_member(out, "bound_h_hypothesis", fix.bound_h_hypothesis);
  put_text_member(out, "bound_v_hypothesis", fix.bound_v_hypothesis);
  put_text_member(out, "sound_bound_h_hypothesis", fix.sound_bound_h_hypothesis);
  put_text_member(out, "bound_cause", bound_cause);
  if (!fix.sigma_enu_m.isZero(0)) put_vector(out, R"(,"sigma_enu_m":)", fix.sigma_enu_m);
  put_excluded(out, fix.excluded);
  out += R"(,"satellites":[)";
  for (const hal::SatelliteReading& satellite : fix.satellites) {
    if (out.back() != '[') out += ',';
    put_satellite(out, satellite);
  }
  out += R"(],"grids":[)";
  for (const hal::GridId& id : fix.grids) {
    out += out.back() == '[' ? "\"" : ",\"";
    put_grid(out, id);
    out += '"';
  }
  out += ']';
}

void put_estimate(std::string& out, const hal::Estimate& estimate) {
  put_member<7>(out, R"(,"estimate":{"lat_deg":)", estimate.lat_deg);
  put_member<7>(out, R"(,"lon_deg":)", estimate.lon_deg);
  put_member<2>(out, R"(,"radius95_m":)", rounded_bound_m(estimate.radius95_m));
  put_member<1>(out, R"(,"age_s":)", estimate.age_s);
  out += estimate.source == hal::Estimate::Source::kAnchors ? R"(,"source":"anchors"})"
                                                            : R"(,"source":"dead_reckoning"})";
}

}  // namespace

std::string grid_name(const hal::GridId& id) { return fmt::format("{}/{}/{}", id.device, id.epoch, id.part); }

std::string_view status_name(hal::Status status) {
  if (status == hal::Status::kFix) return "fix";
  return status == hal::Status::kNoFix ? "no_fix" : "missed";
}

std::string starting_line(DeviceId device, hal::Reason why_no_fix) {
  std::string line = fmt::format(R"({{"device":"{}","status":"starting")", device);
  put_text_member(line, "reason", hal::reason_sentence(why_no_fix));
  put_text_member(line, "reason_code", hal::reason_code(why_no_fix));
  return line + "}\n";
}

std::string refusal_line(std::string_view why) {
  std::string line = R"({"refused":")";
  put_text(line, why);
  return line + "\"}\n";
}

void append_fix_summary(std::string& out, const hal::Fix& fix) {
  if (const std::optional<double> height_m = sea_level_height_m(fix.position))
    put_member<3>(out, R"(,"height_msl_m":)", *height_m);
  put_text_member(out, "floor", fix.floor);
  put_member<2>(out, R"(,"bound_h_m":)", rounded_bound_m(fix.bound_h_m));
  put_member<2>(out, R"(,"bound_v_m":)", rounded_bound_m(fix.bound_v_m));
  put_stated_distance(out, R"(,"sound_bound_h_m":)", fix.sound_bound_h_m);
  put_stated_distance(out, R"(,"sound_bound_v_m":)", fix.sound_bound_v_m);
  put_stated_distance(out, R"(,"radius95_m":)", fix.radius95_m);
  put_stated_distance(out, R"(,"height95_m":)", fix.height95_m);
  put_member<6>(out, R"(,"confidence":)", fix.confidence);
  if (fix.has_velocity) put_vector(out, R"(,"velocity_enu_m_s":)", fix.velocity_enu_m_s);
  // A member of its own, because earlier clients refuse a line whose vector lacks a number.
  if (!fix.has_velocity && fix.lacks_only_climb) {
    put_member<3>(out, R"(,"velocity_en_m_s":[)", fix.velocity_enu_m_s.x());
    put_member<3>(out, ",", fix.velocity_enu_m_s.y());
    out += ']';
  }
}

void append_json(std::string& out, const hal::Output& output, std::optional<double> latency_ms,
                 std::optional<std::int64_t> due_monotonic_ns, std::optional<std::int64_t> due_boottime_ns,
                 std::optional<std::int64_t> due_doubt_ns) {
  out += R"({"device":")";
  put_integer(out, output.device);
  out += R"(","epoch":)";
  put_integer(out, output.epoch);
  out += R"(,"status":")";
  out += status_name(output.status);
  out += '"';
  put_text_member(out, "utc", utc_text_of_fix(output));
  if (output.unlisted_leap_seconds != 0)
    out += fmt::format(R"(,"unlisted_leap_seconds":{})", output.unlisted_leap_seconds);
  if (latency_ms) put_member<3>(out, R"(,"latency_ms":)", *latency_ms);
  if (due_monotonic_ns) {
    out += R"(,"due_monotonic_ns":)";
    put_integer(out, *due_monotonic_ns);
  }
  if (due_boottime_ns) {
    out += R"(,"due_boottime_ns":)";
    put_integer(out, *due_boottime_ns);
  }
  if (due_doubt_ns) {
    out += R"(,"due_doubt_ns":)";
    put_integer(out, *due_doubt_ns);
  }
  if (output.status == hal::Status::kFix) {
    put_fix(out, output.fix, output.bound_cause);
  } else {
    out += R"(,"reason":")";
    put_text(out, output.reason);
    out += R"(","reason_code":")";
    out += hal::reason_code(output.reason_code == hal::Reason::kNone ? hal::Reason::kUnknown
                                                                     : output.reason_code);
    out += '"';
    if (output.status == hal::Status::kNoFix && output.estimate) put_estimate(out, *output.estimate);
  }
  out += "}\n";
}

}  // namespace canopy::client
