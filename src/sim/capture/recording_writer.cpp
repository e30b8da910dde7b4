#include "capture/recording_writer.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "capture/rinex_writer.h"
#include "capture/sensor_writer.h"
#include "generator/iq_generator.h"
#include "os/descriptor.h"
#include "os/file.h"
#include "records/formats.h"
#include "truth/line.h"
#include "world/hardware/navigation_file.h"
#include "world/hardware/sensors.h"

namespace canopy::capture {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecorder = "canopy generate";

// Takes its name only when it is whole.
class NewFile {
 public:
  NewFile(const fs::path& stem, const char* ending)
      : path_(stem.string() + ending),
        partial_(path_.string() + ".partial"),
        stream_(partial_, std::ios::binary) {
    check();
  }
  NewFile(const NewFile&) = delete;
  NewFile& operator=(const NewFile&) = delete;
  ~NewFile() {
    std::error_code ignored;
    fs::remove(partial_, ignored);
  }

  void write(std::string_view bytes) {
    stream_.write(bytes.data(), std::ssize(bytes)).flush();
    check();
  }
  void keep() {
    if (std::rename(partial_.c_str(), path_.c_str()) != 0) os::fail("cannot write " + path_.string());
  }

 private:
  void check() const {
    if (!stream_) os::fail("cannot write " + path_.string());
  }

  fs::path path_;
  fs::path partial_;
  std::ofstream stream_;
};

world::Interval span_of(const world::World& world, const RecordingRequest& request) {
  if (!world.has_device(request.device)) {
    throw InputError(
        world.scenario().sparse_ids
            ? fmt::format("there is no device {} among the scenario's sparse ids", request.device)
            : fmt::format("there is no device {}: the scenario has 1 to {}", request.device,
                          world.device_count()));
  }
  const world::Member& member = world.member(request.device);
  const double enter_s = std::max(0.0, member.enter_s);
  const double leave_s = std::min(member.leave_s, world.scenario().duration_s);
  const double from_s = request.from_s.value_or(enter_s);
  const double to_s = request.seconds ? from_s + *request.seconds : leave_s;
  if (!(from_s >= enter_s && to_s <= leave_s && from_s < leave_s)) {
    throw InputError(
        fmt::format("device {} is in the scenario from {:.3f} s to {:.3f} s, not from {:g} s to {:g} s",
                    request.device, enter_s, leave_s, from_s, to_s));
  }
  if (!(to_s - from_s > 0.0005)) throw InputError("a recording lasts at least a millisecond");
  return {from_s, to_s};
}

void require_room(const fs::path& stem, double bytes) {
  std::error_code error;
  const fs::space_info space = fs::space(fs::absolute(stem).parent_path(), error);
  if (!error && bytes > static_cast<double>(space.available)) {
    throw InputError(fmt::format("the samples take {:.0f} MB, and the disk of {} has {} MB free", bytes / 1e6,
                                 stem.string(), space.available / 1'000'000));
  }
}

// An input may have an output's name only if it would come out the same.
void spare_input(const fs::path& input, const fs::path& output, std::string_view content) {
  std::error_code absent;
  if (!fs::equivalent(input, output, absent)) return;
  if (fs::file_size(input) == content.size() && os::read_file(input, content.size()) == content) return;
  throw InputError(fmt::format(
      "{} is an input of the scenario, and would be written over. Choose another --out", output.string()));
}

// Only the files of an earlier simulated recording are replaced. Its metadata vouches for those that do not
// name their maker.
void spare_other_files(const std::string& stem, bool has_galileo) {
  constexpr const char* kKind = "from an earlier `canopy generate`";
  const fs::path meta = stem + ".sigmf-meta";
  os::require_replaceable(meta, fmt::format("\"{}\"", kRecorder), kKind);
  os::require_replaceable(stem + ".rnx", fmt::format("{:60}PGM", "canopy"), kKind);
  if (has_galileo) os::require_replaceable(stem + ".galileo.txt", "# Galileo E1: the component", kKind);
  for (const char* ending : {".sigmf-data", ".rnx", ".truth.jsonl", ".sensors.jsonl"}) {
    if (os::has_content(meta) || !os::has_content(stem + ending)) continue;
    throw InputError(
        fmt::format("{}{} is there without {}, and would be lost. Choose another --out, or move it", stem,
                    ending, meta.string()));
  }
}

// The seconds of the run that have a truth line.
std::vector<std::int64_t> truth_seconds(world::Interval span_s) {
  std::vector<std::int64_t> seconds;
  for (auto second = static_cast<std::int64_t>(span_s.low); static_cast<double>(second) < span_s.high;
       ++second)
    seconds.push_back(second);
  return seconds;
}

// The time and the place are the device's assistance, so they are as rough as a real recording's.
std::string metadata(const world::World& world, DeviceId id, std::int64_t first_frame,
                     world::Interval span_s) {
  using Json = nlohmann::ordered_json;
  const world::Device& device = world.device(id);
  const double start_s = device.oscillator().true_s(first_frame * kNsPerMs);
  std::vector<double> epoch_ends_s;
  for (const std::int64_t second : truth_seconds(span_s)) {
    const auto end_s = static_cast<double>(second + 1);
    epoch_ends_s.push_back(end_s - start_s + device.oscillator().bias_s(end_s) -
                           device.oscillator().bias_s(start_s));
  }
  Json delays_m;
  for (const gnss::System system : gnss::kSystems)
    delays_m[std::string(1, gnss::signal_of(system).letter)] = device.signal_delay_m(system);
  const hal::Assistance assistance = world::read_assistance(world, device, start_s);
  const gnss::Geodetic& place = assistance.position;
  const Json global{
      {"core:version", "1.0.0"},
      {"core:datatype", "ci8"},
      {"core:sample_rate", world.scenario().sample_rate_hz},
      {"core:recorder", kRecorder},
      {"core:description",
       fmt::format("Simulated signals on L1: device {}, seed {}", id, world.scenario().seed)},
      {"core:geolocation",
       {{"type", "Point"}, {"coordinates", {place.lon_deg, place.lat_deg, place.height_m}}}},
      {"core:extensions", Json::array({{{"name", "canopy"}, {"version", "1.0.0"}, {"optional", true}}})},
      {"canopy:true_start_epoch", world.gps_time(start_s).seconds},
      {"canopy:true_start_fraction_s", world.gps_time(start_s).fraction},
      {"canopy:epoch_ends_s", epoch_ends_s},
      {"canopy:signal_delays_m", delays_m}};
  const Json capture{{"core:sample_start", 0},
                     {"core:frequency", gnss::kCarrierHz},
                     {"core:datetime", gnss::utc_text(assistance.time)}};
  return Json{{"global", global}, {"captures", Json::array({capture})}, {"annotations", Json::array()}}.dump(
             2) +
         "\n";
}

void write_samples(generator::IqGenerator& generator, std::int64_t first, std::int64_t count, NewFile& file) {
  constexpr std::int64_t kFramesPerWrite = 50;
  const auto size = static_cast<std::size_t>(generator.samples_per_frame());
  std::vector<hal::Sample> samples;
  for (std::int64_t done = 0; done < count; done += kFramesPerWrite) {
    const std::int64_t frames = std::min(kFramesPerWrite, count - done);
    samples.assign(frames * size, {});
    for (std::int64_t k = 0; k < frames; ++k)
      generator.fill(first + done + k, std::span(samples).subspan(k * size, size));
    file.write({reinterpret_cast<const char*>(samples.data()), std::span(samples).size_bytes()});
  }
}

}  // namespace

double write_recording(const world::World& world, const RecordingRequest& request) {
  const world::Interval span_s = span_of(world, request);
  const std::int64_t first_frame = first_frame_of(world.device(request.device), span_s.low);
  const std::int64_t frames = std::llround((span_s.high - span_s.low) * 1000);
  // Other programs may do more with a recording than correlate it, so every signal is on every sample.
  generator::IqGenerator generator(world, request.device, 0);
  require_room(request.stem,
               static_cast<double>(frames * generator.samples_per_frame() * sizeof(hal::Sample)));

  const std::string stem = request.stem;
  const std::string rinex =
      to_rinex(*world::navigation_file(world, world.device(request.device), span_s.low));
  const gnss::GalileoTable* table = world.codes().galileo();
  const std::string table_text = table != nullptr ? gnss::to_text(*table) : "";
  spare_input(world.scenario().navigation, stem + ".rnx", rinex);
  if (table != nullptr) spare_input(world.scenario().galileo_codes, stem + ".galileo.txt", table_text);
  spare_other_files(stem, table != nullptr);

  NewFile data(request.stem, ".sigmf-data");
  NewFile meta(request.stem, ".sigmf-meta");
  NewFile navigation(request.stem, ".rnx");
  NewFile truth(request.stem, ".truth.jsonl");
  NewFile sensors(request.stem, ".sensors.jsonl");
  write_sensors(world, request.device, span_s, [&](const std::string& line) { sensors.write(line); });
  meta.write(metadata(world, request.device, first_frame, span_s));
  navigation.write(rinex);
  for (const std::int64_t second : truth_seconds(span_s)) {
    truth.write(records::format_truth(truth::line_at(world, false, request.device, second, 0)));
  }
  std::optional<NewFile> codes;
  if (table != nullptr) codes.emplace(request.stem, ".galileo.txt").write(table_text);
  write_samples(generator, first_frame, frames, data);
  if (codes) codes->keep();
  for (NewFile* file : {&data, &navigation, &truth, &sensors, &meta}) file->keep();
  return static_cast<double>(frames) / 1000;
}

}  // namespace canopy::capture
