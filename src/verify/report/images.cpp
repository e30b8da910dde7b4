#include "report/images.h"

#include <fmt/format.h>

#include <set>

#include "client/json.h"
#include "client/output_file.h"
#include "positioning/replay.h"
#include "store/alignments.h"

namespace canopy::report {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxFrames = 150;

// Reads each sender's log once, however many of its grids are asked for.
class Payloads {
 public:
  explicit Payloads(std::span<const check::RunFolder> machines) : machines_(machines) {}

  Bytes operator()(const hal::GridId& id) {
    if (senders_.insert(id.device).second) read_logs(id.device);
    const auto found = payloads_.find(id);
    if (found == payloads_.end()) throw InputError("no log here holds the grid " + client::grid_name(id));
    return found->second;
  }

 private:
  void read_logs(DeviceId sender) {
    for (const check::RunFolder& machine : machines_) {
      for (std::vector<hal::GridRecord>& log : machine.logs(sender)) {
        for (hal::GridRecord& grid : log)
          payloads_[{sender, grid.epoch, grid.part}] = std::move(grid.payload);
      }
    }
  }

  std::span<const check::RunFolder> machines_;
  std::set<DeviceId> senders_;
  std::map<hal::GridId, Bytes> payloads_;
};

json tenths(std::span<const double> values) {
  json list = json::array();
  for (const double value : values) list.push_back(std::isfinite(value) ? std::lround(value * 10) : 0);
  return list;
}

std::vector<hal::Output> chosen_fixes(const std::filesystem::path& file) {
  std::vector<hal::Output> fixes;
  client::read_outputs(file, [&](const hal::Output& output) {
    if (output.status == hal::Status::kFix) fixes.push_back(output);
  });
  std::vector<hal::Output> chosen;
  for (std::size_t k = 0; k < fixes.size(); k += (fixes.size() + kMaxFrames - 1) / kMaxFrames) {
    chosen.push_back(std::move(fixes[k]));
  }
  return chosen;
}

void add_frame(const check::RunFolder& home, const hal::Output& output, Payloads& payloads, json& images) {
  const auto alignment =
      store::find_alignment(store::alignment_path(home.path(), output.device), output.epoch);
  if (!alignment) throw InputError("the device kept no alignment");
  json satellites = json::array();
  for (const device::ImagePair& pair :
       device::recompute_images(*alignment, output.fix.grids, std::ref(payloads))) {
    satellites.push_back({{"prn", pair.prn}, {"solo", tenths(pair.solo)}, {"joint", tenths(pair.joint)}});
    images["delay_m"] = pair.delay_m;
  }
  images["frames"].push_back({{"second", output.epoch - home.run().start_epoch},
                              {"peers", output.fix.peers},
                              {"satellites", satellites}});
}

}  // namespace

json correlation_images(std::span<const check::RunFolder> machines, DeviceId device) {
  json images = {{"device", device}, {"frames", json::array()}, {"note", "This device had no fix."}};
  if (!machines.front().run().audit &&
      !std::filesystem::exists(store::alignment_path(machines.front().path(), device))) {
    images["note"] = "The images are recomputed from what --audit keeps, and this run was made without it.";
    return images;
  }
  // A damaged run is the one most worth looking at, so what cannot be recomputed is only left out.
  const auto attempt = [&](const auto& work) {
    try {
      work();
    } catch (const InputError& error) {
      images["note"] = fmt::format("The images cannot be recomputed: {}.", error.what());
    }
  };
  Payloads payloads(machines);
  for (const check::RunFolder& home : machines) {
    const std::filesystem::path file = home.path() / fmt::format("outputs/{}.jsonl", device);
    std::vector<hal::Output> fixes;
    if (std::filesystem::exists(file)) attempt([&] { fixes = chosen_fixes(file); });
    for (const hal::Output& fix : fixes) attempt([&] { add_frame(home, fix, payloads, images); });
  }
  return images;
}

}  // namespace canopy::report
