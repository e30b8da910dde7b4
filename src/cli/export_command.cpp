#include <fmt/core.h>

#include <algorithm>

#include "cli/commands.h"
#include "client/output_file.h"
#include "formats/geojson.h"
#include "formats/nmea.h"
#include "formats/rinex_observations.h"
#include "formats/stated_bound.h"
#include "os/descriptor.h"

namespace canopy::cli {
namespace {

namespace fs = std::filesystem;

struct Request {
  std::string format;
  fs::path source;
  DeviceId device = 0;
  std::string bound = "strict";
};

std::vector<fs::path> output_files(const Request& request) {
  if (!fs::is_directory(request.source)) return {request.source};
  const fs::path folder = request.source / "outputs";
  if (!fs::is_directory(folder))
    throw InputError(request.source.string() + " is not a run: it has no outputs/");
  if (request.device != 0) return {folder / fmt::format("{}.jsonl", request.device)};
  std::vector<fs::path> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.path().extension() == ".jsonl") files.push_back(entry.path());
  }
  if (files.size() > 1 && request.format != "geojson") {
    throw InputError(fmt::format("the run has {} devices, and {} holds one: choose it with --device",
                                 files.size(), request.format));
  }
  std::ranges::sort(files);
  return files;
}

class Exporter {
 public:
  explicit Exporter(const Request& request)
      : request_(request), bound_(formats::parse_stated_bound(request.bound, "--bound")), geojson_(bound_) {}

  void add(const hal::Output& output) {
    if (request_.device != 0 && output.device != request_.device) return;
    if (request_.format == "geojson") {
      geojson_.append(text_, output);
    } else if (last_device_ != 0 && output.device != last_device_) {
      throw InputError("the file holds several devices: choose one with --device");
    } else if (request_.format == "nmea") {
      formats::append_nmea(text_, with_bound(output, bound_));
    } else if (output.status == hal::Status::kFix) {
      if (std::ranges::all_of(output.fix.satellites, [](const auto& s) { return s.pseudorange_m == 0; }))
        throw InputError(
            fmt::format("the line of epoch {} has no pseudoranges, which RINEX needs", output.epoch));
      if (!observed_) formats::append_rinex_header(text_, output);
      // Snapshots under a second apart name one epoch, which RINEX allows only once.
      if (std::exchange(observed_, output.epoch) != output.epoch) formats::append_rinex_epoch(text_, output);
    }
    last_device_ = output.device;
    print();
  }

  void finish() {
    if (last_device_ == 0) throw InputError(request_.source.string() + " has no outputs to export");
    if (request_.format == "rinex" && !observed_)
      throw InputError("the device has no fix, so no observations");
    if (request_.format == "geojson") geojson_.finish(text_);
    print();
    if (std::fflush(stdout) != 0) os::fail("cannot write the export");
  }

 private:
  void print() {
    if (std::fwrite(text_.data(), 1, text_.size(), stdout) != text_.size())
      os::fail("cannot write the export");
    text_.clear();
  }

  const Request& request_;
  formats::StatedBound bound_;
  formats::GeoJsonWriter geojson_;
  std::string text_;
  DeviceId last_device_ = 0;
  std::optional<Epoch> observed_;  // the last epoch of the RINEX file
};

}  // namespace

void add_export_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("export", "Print recorded outputs as NMEA, RINEX or GeoJSON");
  const auto request = std::make_shared<Request>();
  command->add_option("FORMAT", request->format)
      ->required()
      ->check(CLI::IsMember({"nmea", "rinex", "geojson"}));
  command->add_option("SOURCE", request->source, "A run's folder, or a file of output lines")->required();
  command->add_option("--device", request->device, "Only this device");
  command
      ->add_option("--bound,--nmea-bound", request->bound,
                   "strict, or sound: narrower, and true only if no one is spoofed or lies")
      ->capture_default_str();
  command->callback([request] {
    Exporter exporter(*request);
    for (const fs::path& file : output_files(*request)) {
      client::read_outputs(file, [&](const hal::Output& output) { exporter.add(output); });
    }
    exporter.finish();
  });
}

}  // namespace canopy::cli
