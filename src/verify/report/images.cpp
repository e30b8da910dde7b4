#include "report/images.h"

#include <fmt/format.h>
#include <sodium.h>

#include <set>

#include "check/read_ahead.h"
#include "client/json.h"
#include "gnss/signal.h"
#include "positioning/replay.h"
#include "store/alignments.h"

namespace canopy::report {
namespace {

using nlohmann::json;
using Payloads = std::map<hal::GridId, Bytes>;
using Requests = std::map<DeviceId, std::vector<const ImageRequest*>>;

// About 6 MB with three systems.
constexpr std::size_t kMaxFrames = 7000;
// Above that of any error over a bound.
constexpr double kFeaturedPriority = 1e9;
// A byte holds the power from kFloorSigma up to the highest peak of its plot, in steps finer than a pixel.
constexpr double kFloorSigma = -4;
constexpr double kLeastTopSigma = 5;

std::string base64(const Bytes& bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

// The curves of one plot. One that is absent is all zeros.
json pack(std::span<const device::ImagePair> pairs, std::vector<double> device::ImagePair::*curve) {
  double top = kLeastTopSigma;
  for (const device::ImagePair& pair : pairs) {
    for (const double power : pair.*curve) top = std::fmax(top, std::ceil(power));
  }
  Bytes bytes;
  for (const device::ImagePair& pair : pairs) {
    for (const double power : pair.*curve) {
      const double level = std::fmax((power - kFloorSigma) / (top - kFloorSigma), 0);
      bytes.push_back(static_cast<std::uint8_t>(1 + std::lround(254 * level)));
    }
    if ((pair.*curve).empty()) bytes.resize(bytes.size() + pair.delay_m.size());
  }
  return {top, base64(bytes)};
}

json frame_of(const ImageRequest& request, std::vector<device::ImagePair> pairs) {
  std::ranges::sort(pairs, {}, &device::ImagePair::satellite);
  json frame = json::array();
  for (const gnss::System system : gnss::kSystems) {
    std::vector<device::ImagePair> of_system;
    std::ranges::copy_if(pairs, std::back_inserter(of_system),
                         [&](const device::ImagePair& pair) { return pair.satellite.system == system; });
    if (of_system.empty()) continue;
    json prns = json::array();
    for (const device::ImagePair& pair : of_system)
      prns.push_back(request.used.contains(pair.satellite) ? pair.satellite.prn : -pair.satellite.prn);
    frame.push_back({gnss::index_of(system), std::lround(of_system.front().delay_m.back()), prns,
                     pack(of_system, &device::ImagePair::solo), pack(of_system, &device::ImagePair::joint)});
  }
  return frame;
}

Payloads read_payloads(std::span<const check::RunFolder> machines, const Requests& requests) {
  std::map<DeviceId, std::set<Epoch>> wanted;
  for (const auto& [device, fixes] : requests) {
    for (const ImageRequest* fix : fixes) {
      for (const hal::GridId& grid : fix->grids) wanted[grid.device].insert(grid.epoch);
    }
  }
  std::vector<DeviceId> senders;
  senders.reserve(wanted.size());
  for (const auto& [sender, epochs] : wanted) senders.push_back(sender);
  const auto read_logs = [&](DeviceId sender) {
    Payloads payloads;
    for (const check::RunFolder& machine : machines) {
      for (store::LogContent& log : machine.logs(sender)) {
        for (hal::GridRecord& grid : log.grids) {
          if (wanted.at(sender).contains(grid.epoch))
            payloads[{sender, grid.epoch, grid.part}] = std::move(grid.payload);
        }
      }
    }
    return payloads;
  };
  Payloads all;
  check::read_ahead(senders, read_logs, [&](Payloads payloads) { all.merge(payloads); });
  return all;
}

// A damaged run is the one most worth looking at, so an error takes the place of its frame alone.
json frames_of(DeviceId device, std::span<const ImageRequest* const> fixes, const Payloads& payloads) {
  const auto lookup = [&](const hal::GridId& id) {
    const auto found = payloads.find(id);
    if (found == payloads.end()) throw InputError("no log here holds the grid " + client::grid_name(id));
    return found->second;
  };
  const check::RunFolder& home = *fixes.front()->home;
  std::vector<Epoch> epochs;
  for (const ImageRequest* fix : fixes) epochs.push_back(fix->epoch);
  std::map<Epoch, Bytes> alignments;
  std::string why_none = "the device kept no alignment";
  try {
    alignments = store::find_alignments(store::alignment_path(home.path(), device), epochs);
  } catch (const InputError& error) {
    why_none = error.what();
  }
  json frames = json::object();
  for (const ImageRequest* fix : fixes) {
    json& frame = frames[std::to_string(fix->epoch - home.run().start_epoch)] = why_none;
    const auto alignment = alignments.find(fix->epoch);
    if (alignment == alignments.end()) continue;
    try {
      frame = frame_of(*fix, device::recompute_images(alignment->second, fix->grids, lookup));
    } catch (const InputError& error) {
      frame = error.what();
    }
  }
  return frames;
}

}  // namespace

void Images::request(const check::RunFolder& home, DeviceId device, std::span<const Outcome> outcomes,
                     int stride_s, bool featured) {
  if (!home.run().audit && !std::filesystem::exists(store::alignment_path(home.path(), device))) return;
  const Outcome* worst = worst_fix(outcomes, home.run());
  for (const Outcome& fix : outcomes) {
    const bool notable = fix.is_wrong() || &fix == worst;
    if (!fix.error || (!notable && (fix.epoch - home.run().start_epoch) % stride_s != 0)) continue;
    const double priority = (featured ? kFeaturedPriority : 0) + (notable ? 1 + fix.error_over_bound() : 0);
    ImageRequest& request = requests_[{device, fix.epoch}] = {&home, fix.epoch, priority, {}, {}};
    for (const check::GridName& grid : fix.line->grids)
      request.grids.push_back({grid.device, grid.epoch, grid.part.size() == 1 ? grid.part.front() : '?'});
    for (const check::SatelliteLine& satellite : fix.line->satellites) request.used.insert(satellite.id());
  }
  if (requests_.size() > 2 * kMaxFrames) keep_most_wanted();
}

void Images::keep_most_wanted() {
  std::vector<decltype(requests_)::iterator> ranked;
  for (auto it = requests_.begin(); it != requests_.end(); ++it) ranked.push_back(it);
  std::ranges::stable_sort(ranked, std::greater(), [](auto it) { return it->second.priority; });
  for (std::size_t k = kMaxFrames; k < ranked.size(); ++k) requests_.erase(ranked[k]);
}

json Images::to_json() {
  keep_most_wanted();
  Requests by_device;
  std::vector<DeviceId> devices;
  for (const auto& [key, request] : requests_) {
    if (!by_device.contains(key.first)) devices.push_back(key.first);
    by_device[key.first].push_back(&request);
  }
  const Payloads payloads = read_payloads(machines_, by_device);
  json images = {{"floor_sigma", kFloorSigma}, {"systems", json::array()}, {"frames", json::object()}};
  for (const gnss::Signal& signal : gnss::kSignals) {
    images["systems"].push_back({{"letter", std::string(1, signal.letter)},
                                 {"name", fmt::format("{} {}{}", signal.system_name, signal.name,
                                                      signal.has_pilot() ? " pilot" : "")}});
  }
  check::read_ahead(
      devices,
      [&](DeviceId device) { return std::pair(device, frames_of(device, by_device.at(device), payloads)); },
      [&](std::pair<DeviceId, json> done) {
        images["frames"][std::to_string(done.first)] = std::move(done.second);
      });
  return images;
}

}  // namespace canopy::report
