#include "daemon/fleet/settings.h"

#include <fmt/core.h>
#include <simdjson.h>

#include "bulletin/venues.h"
#include "standalone/http.h"

namespace canopy::daemon {

void check(const PushSettings& settings) {
  if (!settings.url.empty() && !standalone::is_safe_url(settings.url)) {
    throw InputError(
        "--push-url must begin with https://, and end with the server's path, such as /api/v1/write. Plain "
        "http:// is only for this machine");
  }
  if (settings.venue.size() > bulletin::kMostNameBytes || !simdjson::validate_utf8(settings.venue))
    throw InputError(fmt::format("--push-venue takes at most {} bytes of UTF-8", bulletin::kMostNameBytes));
}

}  // namespace canopy::daemon
