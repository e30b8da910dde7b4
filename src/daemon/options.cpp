#include "daemon/options.h"

#include <CLI/CLI.hpp>

namespace canopy::daemon {

std::optional<Options> parse_options(int argc, const char* const* argv) {
  Options o;
  CLI::App app{"One Canopy device", "canopyd"};
  app.set_version_flag("--version", CANOPY_VERSION);
  app.add_option("--id", o.id)->required()->check(CLI::PositiveNumber);
  app.add_option("--data", o.data)->required();
  app.add_option("--key", o.key);
  app.add_option("--audit", o.audit);
  app.add_option("--frontend", o.frontend)->required();
  app.add_option("--correlator", o.correlator);
  app.add_option("--udp", o.udp);
  app.add_option("--listen", o.listen);
  app.add_flag("--solo", o.solo);
  app.add_flag("--coherent,!--no-coherent", o.coherent);
  app.add_flag("--quiet", o.quiet);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    app.exit(request);
    return {};
  } catch (const CLI::ParseError& error) {
    throw InputError(error.what());
  }
  if (!o.solo && o.key.empty())
    throw InputError("--key is required unless --solo. `canopy keygen` makes one");
  return o;
}

}  // namespace canopy::daemon
