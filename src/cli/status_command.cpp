#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "daemon/ports/status_port.h"

namespace canopy::cli {
namespace {

struct Request {
  std::filesystem::path folder = "/var/lib/canopy";
  bool json = false;
};

void print_status(const Request& request) {
  const std::string body = daemon::fetch_status(request.folder);
  const auto status = nlohmann::ordered_json::parse(body);
  if (request.json) {
    fmt::print("{}", body);
  } else {
    for (const auto& [name, value] : status.items()) {
      const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
      if (!text.empty() && !value.empty()) fmt::print("{:<28}{}\n", name, text);
    }
  }
  if (status.at("has_fix") == 0) throw CLI::RuntimeError(1);
}

}  // namespace

void add_status_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("status", "Say how a running device is, and why it has no fix");
  const auto request = std::make_shared<Request>();
  command->add_option("PATH", request->folder, "The device's data folder")->capture_default_str();
  command->add_flag("--json", request->json, "Print one JSON object");
  command->callback([request] { print_status(*request); });
}

}  // namespace canopy::cli
