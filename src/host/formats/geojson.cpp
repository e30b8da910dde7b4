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
  if (output.device != device_) end_track(out);
  // A line across a gap would claim positions that nobody measured, and none may cross the antimeridian.
  const bool follows = output.epoch == last_epoch_ || output.epoch == last_epoch_ + 1;
  if (!follows || std::abs(fix.position.lon_deg - last_lon_deg_) > 180) end_stretch();
  device_ = output.device;
  last_epoch_ = output.epoch;
  last_lon_deg_ = fix.position.lon_deg;
  stretch_.push_back(fmt::format("[{:.8f},{:.8f},{:.2f}]", fix.position.lon_deg, fix.position.lat_deg,
                                 fix.position.height_m));

  begin_feature(out);
  out += fmt::format(
      R"({{"type":"Point","coordinates":{}}},"properties":{{"device":"{}","epoch":{},"time":"{}","peers":{})",
      stretch_.back(), output.device, output.epoch, client::utc_text_of_fix(output), fix.peers);
  client::append_fix_summary(out, fix);
  out += "}}";
}

void GeoJsonWriter::finish(std::string& out) {
  end_track(out);
  if (!started_) out += kOpening;
  out += "\n]}\n";
}

void GeoJsonWriter::begin_feature(std::string& out) {
  out += std::exchange(started_, true) ? "," : kOpening;
  out += "\n{\"type\":\"Feature\",\"geometry\":";
}

void GeoJsonWriter::end_stretch() {
  if (stretch_.size() > 1) stretches_.push_back(fmt::format("[{}]", fmt::join(stretch_, ",")));
  stretch_.clear();
}

void GeoJsonWriter::end_track(std::string& out) {
  end_stretch();
  if (stretches_.empty()) return;
  begin_feature(out);
  out += fmt::format(R"({{"type":"MultiLineString","coordinates":[{}]}},"properties":{{"device":"{}"}}}})",
                     fmt::join(stretches_, ","), device_);
  stretches_.clear();
}

}  // namespace canopy::formats
