#include "formats/geojson.h"

#include <fmt/format.h>

#include <utility>

#include "client/calendar.h"
#include "client/json.h"

namespace canopy::formats {
namespace {
constexpr std::string_view kOpening = R"({"type":"FeatureCollection","features":[)";
}  // namespace

void GeoJsonWriter::append(std::string& out, const hal::Output& output) {
  if (output.status != hal::Status::kFix) return;
  const hal::Fix& fix = output.fix;
  Track& track = tracks_[output.device];
  // A line across a gap would claim positions that nobody measured, and none may cross the antimeridian.
  const bool follows = output.epoch == track.last_epoch || output.epoch == track.last_epoch + 1;
  if (!follows || std::abs(fix.position.lon_deg - track.last_lon_deg) > 180) track.end_stretch();
  track.last_epoch = output.epoch;
  track.last_lon_deg = fix.position.lon_deg;
  track.stretch.push_back(fmt::format("[{:.8f},{:.8f},{:.2f}]", fix.position.lon_deg, fix.position.lat_deg,
                                      fix.position.height_m));

  begin_feature(out);
  out += fmt::format(
      R"({{"type":"Point","coordinates":{}}},"properties":{{"device":"{}","epoch":{},"time":"{}","peers":{})",
      track.stretch.back(), output.device, output.epoch, client::utc_text_of_fix(output), fix.peers);
  client::append_fix_summary(out, fix);
  out += fmt::format(R"(,"radius_m":{}}}}})", with_bound(output, bound_).fix.bound_h_m);
}

void GeoJsonWriter::finish(std::string& out) {
  for (auto& [device, track] : tracks_) {
    track.end_stretch();
    if (track.stretches.empty()) continue;
    begin_feature(out);
    out += fmt::format(R"({{"type":"MultiLineString","coordinates":[{}]}},"properties":{{"device":"{}"}}}})",
                       fmt::join(track.stretches, ","), device);
  }
  if (!started_) out += kOpening;
  out += "\n]}\n";
}

void GeoJsonWriter::begin_feature(std::string& out) {
  out += std::exchange(started_, true) ? "," : kOpening;
  out += "\n{\"type\":\"Feature\",\"geometry\":";
}

void GeoJsonWriter::Track::end_stretch() {
  if (stretch.size() > 1) stretches.push_back(fmt::format("[{}]", fmt::join(stretch, ",")));
  stretch.clear();
}

}  // namespace canopy::formats
