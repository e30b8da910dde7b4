// Fetches and posts with libcurl. The library is loaded at the first call, since it brings thirty others.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

namespace canopy::standalone {

// Whether it is an https:// address, or an http:// one of this machine.
bool is_safe_url(const std::string& url);

struct Fetched {
  std::string body;
  std::int64_t modified_unix_s = -1;  // by the server, if it says
};

// Nothing if the server's file is no newer than `modified_unix_s`. Throws InputError, also once stopped.
std::optional<Fetched> fetch(const std::string& url, std::int64_t modified_unix_s, std::size_t most_bytes,
                             const std::stop_token& stop);

struct Reply {
  long status = 0;
  std::string text;                    // the start of its body, in printable characters
  std::optional<std::int64_t> unix_s;  // its Date
};

class Transfer;

// Posts over one connection, and follows no redirect.
class Poster {
 public:
  // Both throw InputError, also once stopped.
  Poster(const std::string& url, const std::vector<const char*>& headers, const std::stop_token& stop);
  Reply post(std::string_view body);
  ~Poster();

 private:
  std::unique_ptr<Transfer> transfer_;
};

}  // namespace canopy::standalone
