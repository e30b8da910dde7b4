#include <fmt/format.h>

#include "cli/commands.h"
#include "os/file.h"
#include "report/report.h"

namespace canopy::cli {
namespace {

struct ReportOptions {
  std::vector<std::filesystem::path> folders;
  std::filesystem::path out;
  std::optional<DeviceId> device;
};

void run_report(const ReportOptions& options) {
  const std::filesystem::path file =
      options.out.empty() ? options.folders.front() / "report.html" : options.out;
  os::require_replaceable(file, "<title>Canopy run", "an earlier report");
  os::replace_file(file, report::make_page(options.folders, options.device));
  fmt::print("Open the report in a browser: {}\n", std::filesystem::absolute(file).string());
}

}  // namespace

void add_report_command(CLI::App& app) {
  const auto options = std::make_shared<ReportOptions>();
  CLI::App* command = app.add_subcommand("report", "Write a run as one self-contained HTML page");
  command->add_option("DIR", options->folders, "A run's folder, or the folders of its machines")->required();
  command->add_option("--out", options->out, "The page to write. Default: DIR/report.html");
  command->add_option(
      "--device", options->device,
      "The device to open on, with all its correlation images. Default: the one with the worst "
      "wrong fix, or else the most fixes");
  command->callback([options] { run_report(*options); });
}

}  // namespace canopy::cli
