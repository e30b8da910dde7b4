#include "report/tracks.h"

#include <algorithm>

#include "check/rules/fix_error.h"

namespace canopy::report {
namespace {

using nlohmann::json;

enum class Grade { kNone, kGood, kPoor, kViolation };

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

std::string why_no_fix(const check::OutputLine* output) {
  if (output == nullptr) return "no line";
  return (output->status == hal::Status::kMissed ? "missed: " : "no fix: ") + output->reason;
}

}  // namespace

json Tracks::point(const check::TruthLine& truth, const check::OutputLine* output, const Vec3& moved_m,
                   Numbering<DeviceId>& peers) {
  const auto error = output != nullptr ? check::fix_error(truth.place, *output) : std::nullopt;
  if (!error)
    return {tenths(moved_m.x()), tenths(moved_m.y()), Grade::kNone, reasons_.number(why_no_fix(output))};
  const Vec3 off_m = check::offset_enu_m(truth.place, output->place.value_or(truth.place));
  const Grade grade = error->good ? Grade::kGood : error->inside_bounds ? Grade::kPoor : Grade::kViolation;
  return {tenths(moved_m.x()),
          tenths(moved_m.y()),
          grade,
          tenths(off_m.x()),
          tenths(off_m.y()),
          tenths(output->bound_h_m),
          tenths(output->confidence * 10),
          peer_mask(*output, peers)};
}

void Tracks::add(const check::DeviceRecords& records) {
  if (records.truth.empty()) return;
  const check::TruthLine& first = records.truth.front();
  ids_.insert(first.device);
  const auto fixes = std::ranges::count(records.outputs, hal::Status::kFix, &check::OutputLine::status);
  if (fixes > most_fixes_) std::tie(most_fixes_, most_fixed_) = std::pair(fixes, first.device);

  std::map<Epoch, const check::OutputLine*> outputs;
  for (const check::OutputLine& output : records.outputs) outputs.emplace(output.epoch, &output);
  const check::Place origin = origin_.value_or(first.place);
  origin_ = origin;
  const Vec3 home_m = check::offset_enu_m(origin, first.place);
  const Epoch first_step = (first.epoch - start_ + stride_s_ - 1) / stride_s_;
  Numbering<DeviceId> peers;
  json points = json::array();
  for (const check::TruthLine& truth : records.truth) {
    if ((truth.epoch - start_) % stride_s_ != 0) continue;
    const Vec3 moved_m = check::offset_enu_m(origin, truth.place) - home_m;
    // Seconds whose records a power cut lost stay null.
    points[(truth.epoch - start_) / stride_s_ - first_step] =
        point(truth, outputs[truth.epoch], moved_m, peers);
  }
  devices_.push_back({{"id", first.device},
                      {"venue", venues_.number(first.venue)},
                      {"home", {tenths(home_m.x()), tenths(home_m.y())}},
                      {"first_step", first_step},
                      {"peers", peers.keys()},
                      {"points", std::move(points)}});
}

json Tracks::take_json(const check::Verdict& verdict) {
  json venues = json::array();
  for (const std::string& name : venues_.keys()) {
    venues.push_back({{"name", name}, {"good", verdict.good_by_copy.at(name).value()}});
  }
  return {{"stride_s", stride_s_},
          {"venues", venues},
          {"reasons", reasons_.keys()},
          {"devices", std::move(devices_)}};
}

}  // namespace canopy::report
