#include "cli/commands.h"
#include "daemon/key_file.h"

namespace canopy::cli {

void add_keygen_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("keygen", "Make the key that a network's devices share");
  const auto file = std::make_shared<std::filesystem::path>();
  command->add_option("FILE", *file, "A new file, which only its owner may read")->required();
  command->callback([file] { daemon::write_key_file(*file, daemon::random_key()); });
}

}  // namespace canopy::cli
