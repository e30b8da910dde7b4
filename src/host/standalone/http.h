// Fetches a file with libcurl. The library is loaded at the first call, since it brings thirty others.
#pragma once

#include <optional>
#include <stop_token>
#include <string>

namespace canopy::standalone {

struct Fetched {
  std::string body;
  std::int64_t modified_unix_s = -1;  // by the server, if it says
};

// Nothing if the server's file is no newer than `modified_unix_s`. Throws InputError, also once stopped.
std::optional<Fetched> fetch(const std::string& url, std::int64_t modified_unix_s, std::size_t most_bytes,
                             const std::stop_token& stop);

}  // namespace canopy::standalone
