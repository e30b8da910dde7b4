#include <CLI/CLI.hpp>
#include <thread>

#include "studies.h"

namespace canopy::limit {
namespace {

int run(int argc, char** argv) {
  CLI::App app{"What pooling could reach with the truth in hand, and what the device loses to that"};
  Effort effort{.threads = static_cast<int>(std::max(1U, std::thread::hardware_concurrency()))};
  app.add_option("--worlds", effort.worlds, "Seeds and skies for each figure")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  app.add_option("--seed", effort.first_seed, "The first seed")
      ->check(CLI::Range(1, 100000))
      ->capture_default_str();
  app.add_option("-j,--jobs", effort.threads, "Threads to use")->check(CLI::Range(1, 1024));
  app.require_subcommand(1)->fallthrough();
  app.add_subcommand("losses", "What each handicap costs")->callback([&] { print_losses(effort); });
  app.add_subcommand("rival", "Pooled signal against pooled measurements")->callback([&] {
    print_rival(effort);
  });
  app.add_subcommand("gate", "Misaligned peers, with and without the gate")->callback([&] {
    print_gate(effort);
  });
  app.add_subcommand("curve", "Error and availability against C/N0, as CSV")->callback([&] {
    print_curve(effort);
  });
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace canopy::limit

int main(int argc, char** argv) {
  try {
    return canopy::limit::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "limit_bench: %s\n", error.what());
    return 1;
  }
}
