#include <cerrno>
#include <cstdio>
#include <exception>
#include <system_error>

#include "base/types.h"
#include "cli/commands.h"
#include "daemon/number_options.h"

namespace canopy::cli {
namespace {

constexpr int kBadInput = 2;
constexpr int kFailure = 3;

void add_commands(CLI::App& app) {
  // In the order of the help text.
  add_run_command(app);
  add_pool_command(app);
  add_check_command(app);
  add_plan_command(app);
  add_sweep_command(app);
  add_hunt_command(app);
  add_report_command(app);
  add_replay_command(app);
  add_generate_command(app);
  add_log_command(app);
  add_acquire_command(app);
  add_solve_command(app);
  add_survey_command(app);
  add_export_command(app);
  add_sensors_command(app);
  add_watch_command(app);
  add_status_command(app);
  add_keys_commands(app);
  add_bulletin_command(app);
}

int run(int argc, char** argv) {
  CLI::App app{"Satellite positions deep indoors, from signal pooled between peers", "canopy"};
  app.set_version_flag("--version", daemon::built_version());
  app.require_subcommand(1);
  add_commands(app);
  daemon::read_numbers_as_typed(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadInput;
  }
  return 0;
}

}  // namespace
}  // namespace canopy::cli

int main(int argc, char** argv) {
  try {
    const int status = canopy::cli::run(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot write the output");
    return status;
  } catch (const canopy::InputError& error) {
    std::fprintf(stderr, "canopy: %s\n", error.what());
    return canopy::cli::kBadInput;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "canopy: failed: %s\n", error.what());
    return canopy::cli::kFailure;
  }
}
