// The subcommands of `canopy`. Each throws InputError for bad input, or CLI::RuntimeError for an exit code.
#pragma once

#include <CLI/CLI.hpp>

#include "check/span.h"
#include "daemon/version.h"

namespace canopy::cli {

// The exit code after the user has stopped a run.
inline constexpr int kInterrupted = 130;

// --from and --to.
void add_span_options(CLI::App& command, check::Span& span);

void add_run_command(CLI::App& app);
void add_pool_command(CLI::App& app);
void add_check_command(CLI::App& app);
void add_plan_command(CLI::App& app);
void add_sweep_command(CLI::App& app);
void add_hunt_command(CLI::App& app);
void add_report_command(CLI::App& app);
void add_generate_command(CLI::App& app);
void add_log_command(CLI::App& app);
void add_acquire_command(CLI::App& app);
void add_solve_command(CLI::App& app);
void add_survey_command(CLI::App& app);
void add_replay_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_sensors_command(CLI::App& app);
void add_watch_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_keys_commands(CLI::App& app);
void add_bulletin_command(CLI::App& app);

using daemon::built_commit;

}  // namespace canopy::cli
