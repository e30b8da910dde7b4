// The records of a made-up run in which every promise holds, for a test to spoil.
#pragma once

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <numeric>

#include "check/checker.h"
#include "client/json.h"
#include "records/formats.h"
#include "store/folder_disk.h"
#include "store/log_writer.h"

namespace canopy::testing {

inline constexpr Epoch kStart = 1'393'315'218;
inline constexpr double kMetresPerDegreeNorth = 111'182.6;  // at this latitude

struct MadeDevice {
  std::vector<check::TruthLine> truth;
  std::vector<hal::Output> outputs;
  std::map<Epoch, double> latency_ms;  // where it is not 230
  std::vector<hal::GridRecord> log;
  std::vector<check::AuditRecord> audit;

  double latency_of(const hal::Output& output) const {
    return latency_ms.contains(output.epoch) ? latency_ms.at(output.epoch) : 230;
  }
  void withhold(int second, hal::Status status = hal::Status::kNoFix) {
    outputs.at(second).status = status;
    outputs.at(second).reason = "too weak";
    outputs.at(second).reason_code = hal::reasons().front().reason;
  }
  void set_error(int second, double north_m) {
    outputs.at(second).fix.position.lat_deg =
        truth.at(second).place.lat_deg + north_m / kMetresPerDegreeNorth;
  }
};

struct MadeRun {
  check::RunInfo info;
  std::map<DeviceId, MadeDevice> devices;

  explicit MadeRun(int seconds = 60) {
    info.name = "made";
    info.audit = true;
    info.start_epoch = kStart;
    info.duration_s = seconds;
  }

  static hal::GridRecord grid(DeviceId device, Epoch epoch) {
    const std::string text = fmt::format("the grid of {} at {}", device, epoch);
    return {epoch, 'a', gnss::SatelliteSet::of_mask(gnss::System::kGps, 0xf),
            0,     920, Bytes(text.begin(), text.end())};
  }

  // A device that hears each of `cluster` in each second for which `hears(peer, second)`, and is 3 m off.
  template <typename Hears>
  void add_device(DeviceId id, const std::string& venue, std::span<const DeviceId> cluster, Hears hears) {
    using Kind = check::AuditRecord::Kind;
    MadeDevice& device = devices[id];
    for (int second = 0; second < info.duration_s; ++second) {
      const Epoch epoch = kStart + second;
      const auto record = [&](Kind kind, double at_s, DeviceId peer, DeviceId sender) {
        device.audit.push_back({id,
                                kind,
                                second + at_s,
                                peer,
                                {sender, epoch, "a"},
                                check::payload_hash(grid(sender, epoch).payload)});
      };
      device.log.push_back(grid(id, epoch));
      record(Kind::kSynced, 0.93, 0, id);
      record(Kind::kSent, 0.94, id + 1, id);
      check::TruthLine truth{id,
                             epoch,
                             venue,
                             second + 1.0,
                             true,
                             true,
                             true,
                             {47.6 + id % 100 * 1e-5, -122.34, 20},
                             {},
                             25'000,
                             static_cast<int>(cluster.size())};
      truth.peer_power = truth.cluster - 1;
      hal::Output output{id, epoch, hal::Status::kFix, "", {}};
      hal::Fix& fix = output.fix;
      fix.position = {truth.place.lat_deg, truth.place.lon_deg, 22};
      fix.bound_h_m = 35;
      fix.bound_v_m = 60;
      fix.confidence = 0.95;
      for (int prn = 1; prn <= 4; ++prn) {
        truth.satellites.push_back({prn, 1022.99, 1000, 18});
        fix.satellites.push_back({prn, 0.01, 1002, 18});
      }
      for (const DeviceId peer : cluster) {
        if (peer != id && !hears(peer, second)) continue;
        fix.grids.push_back({peer, epoch, 'a'});
        if (peer != id) record(Kind::kDelivered, 1.1, peer, peer);
      }
      fix.peers = static_cast<int>(fix.grids.size()) - 1;
      device.truth.push_back(truth);
      device.outputs.push_back(output);
      device.set_error(second, 3);
    }
  }

  static std::vector<DeviceId> ids(DeviceId first, int count) {
    std::vector<DeviceId> cluster(count);
    std::iota(cluster.begin(), cluster.end(), first);
    return cluster;
  }

  MadeRun& add_venue(const std::string& venue, DeviceId first, int count) {
    const std::vector<DeviceId> cluster = ids(first, count);
    for (const DeviceId id : cluster) add_device(id, venue, cluster, [](DeviceId, int) { return true; });
    return *this;
  }

  // One machine's share, with the devices dealt out in turn.
  MadeRun share(int index, int machines) const {
    MadeRun part = *this;
    for (int k = 0; k < machines; ++k) part.info.hosts.push_back(fmt::format("node{}", k));
    part.info.host_index = index;
    std::erase_if(part.devices,
                  [&](const auto& entry) { return static_cast<int>(entry.first) % machines != index; });
    return part;
  }

  check::Summary summary(const check::Span& span = {}) const {
    check::Checker checker(info, span);
    for (const auto& [id, device] : devices) {
      for (const hal::GridRecord& record : device.log) checker.add_logged(check::logged_grid(id, record));
      for (const check::AuditRecord& record : device.audit) checker.add_audit(record);
      for (const check::TruthLine& truth : device.truth) checker.add_truth(truth);
      for (const hal::Output& output : device.outputs) {
        checker.add_output(check::output_line(output, device.latency_of(output)));
      }
    }
    return checker.finish();
  }

  static void write_log(const std::filesystem::path& folder, DeviceId id,
                        std::span<const hal::GridRecord> log) {
    store::FolderDisk disk(folder, store::FolderDisk::Access::kWrite);
    store::LogWriter writer(disk, id);
    if (!writer.write(log) || !writer.sync()) throw std::runtime_error("cannot write a log");
  }

  void write(const std::filesystem::path& folder) const {
    for (const char* part : {"truth", "outputs", "audit"}) std::filesystem::create_directories(folder / part);
    std::ofstream(folder / "run.json") << check::run_to_json(info);
    for (const auto& [id, device] : devices) {
      write_log(folder / fmt::format("devices/{}", id), id, device.log);
      std::ofstream truth(folder / fmt::format("truth/{}.jsonl", id));
      for (const check::TruthLine& line : device.truth) truth << check::format_truth(line);
      std::ofstream audit(folder / fmt::format("audit/{}.csv", id));
      for (const check::AuditRecord& record : device.audit) audit << check::format_audit(record);
      std::string lines;
      for (const hal::Output& output : device.outputs)
        client::append_json(lines, output, device.latency_of(output));
      std::ofstream(folder / fmt::format("outputs/{}.jsonl", id)) << lines;
    }
  }
};

}  // namespace canopy::testing
