#include "report/tracks.h"

#include <algorithm>

#include "check/promises.h"
#include "client/json.h"
#include "report/venues.h"

namespace canopy::report {
namespace {

using nlohmann::json;

long tenths(double value) {
  return std::isfinite(value) ? std::lround(std::clamp(value, -1e8, 1e8) * 10) : 0;
}

// Hexadecimal digit k holds the bits of peers 4k to 4k + 3.
std::string peer_mask(const check::OutputLine& fix, Numbering<DeviceId>& peers) {
  std::string mask;
  for (const check::GridName& grid : fix.grids) {
    if (grid.device == fix.device) continue;
    const std::size_t bit = peers.number(grid.device);
    mask.resize(std::max(mask.size(), bit / 4 + 1));
    mask[bit / 4] = static_cast<char>(mask[bit / 4] | 1 << bit % 4);
  }
  for (char& digit : mask) digit = "0123456789abcdef"[static_cast<unsigned char>(digit)];
  return mask;
}

// The page's own lengths are rounded, so it cannot tell these for itself.
int limits_passed(const Outcome& fix) {
  return (fix.breaks_horizontal() ? 1 : 0) + (fix.breaks_vertical() ? 2 : 0) +
         (fix.line->bound_h_m > check::kGoodBoundM ? 4 : 0) +
         (fix.error.value().horizontal_m > check::kGoodErrorM ? 8 : 0) + (fix.breaks_sound_bounds ? 16 : 0);
}

}  // namespace

json Tracks::point(const Outcome& outcome, const Vec3& moved_m, Numbering<DeviceId>& peers) {
  json values = {outcome.epoch - run_.start_epoch, tenths(moved_m.x()), tenths(moved_m.y()),
                 tenths(outcome.truth.height_m), outcome.grade()};
  const check::OutputLine* line = outcome.line;
  if (line == nullptr) {
    values.push_back(reasons_.number({"no line", "", ""}));
  } else if (!outcome.error) {
    values.push_back(
        reasons_.number({std::string(client::status_name(line->status)), line->reason_code, line->reason}));
  } else {
    const check::Place fix = line->place.value_or(outcome.truth);
    const Vec3 off_m = check::offset_enu_m(outcome.truth, fix);
    values.insert(values.end(),
                  {tenths(off_m.x()), tenths(off_m.y()), tenths(fix.height_m - outcome.truth.height_m),
                   tenths(line->bound_h_m), tenths(line->bound_v_m),
                   hypotheses_.number(line->bound_h_hypothesis), hypotheses_.number(line->bound_v_hypothesis),
                   limits_passed(outcome), tenths(line->confidence * 10), peer_mask(*line, peers)});
    if (outcome.breaks_sound_bounds)
      values.insert(values.end(), {tenths(line->sound_bound_h_m), tenths(line->sound_bound_v_m)});
  }
  return values;
}

void Tracks::add(DeviceId device, std::span<const Outcome> outcomes) {
  const check::Place origin = origin_.value_or(outcomes.front().truth);
  origin_ = origin;
  const Vec3 home_m = check::offset_enu_m(origin, outcomes.front().truth);
  const Outcome* worst = worst_fix(outcomes, run_);
  Numbering<DeviceId> peers;
  json points = json::array();
  for (const Outcome& outcome : thin(outcomes, run_, stride_s_))
    points.push_back(point(outcome, check::offset_enu_m(origin, outcome.truth) - home_m, peers));
  json& entry = devices_[device] = {{"id", device},
                                    {"home", {tenths(home_m.x()), tenths(home_m.y())}},
                                    {"wrong", std::ranges::count_if(outcomes, &Outcome::is_wrong)},
                                    {"peers", peers.keys()}};
  entry["points"] = std::move(points);
  if (worst == nullptr) return;
  entry["worst"] = {{"second", worst->epoch - run_.start_epoch},
                    {"value", run_.scored ? worst->error_over_bound() : worst->line->bound_h_m}};
}

void Tracks::add(DeviceId device, const check::Seconds& seconds) {
  json& entry = devices_.at(device);
  check::Rate good;
  const check::Second* before = nullptr;
  for (const auto& [epoch, second] : seconds) {
    if (second.eligible) good.add(run_.scored ? second.good : second.available);
    const Epoch at_s = epoch - run_.start_epoch;
    if (before == nullptr || before->venue != second.venue)
      entry["stays"].push_back(json::array({at_s, group_name(second.venue, second.guest)}));
    if (second.running && second.signal && (before == nullptr || !before->running || !before->signal))
      entry["starts"].push_back(at_s);
    before = &second;
  }
  entry["rate"] = good.value();
}

json Tracks::take_json() {
  json devices = json::array();
  for (auto& [id, device] : devices_) devices.push_back(std::move(device));
  json map = {{"stride_s", stride_s_}, {"reasons", reasons_.keys()}, {"hypotheses", hypotheses_.keys()}};
  map["devices"] = std::move(devices);
  return map;
}

}  // namespace canopy::report
