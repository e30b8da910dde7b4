#include "standalone/http.h"

#include <curl/curl.h>
#include <dlfcn.h>

#include <array>
#include <memory>

#include "base/types.h"

namespace canopy::standalone {
namespace {

class Curl {
  template <typename Function>
  Function* load(const char* name) const {
    void* const function = library_ != nullptr ? ::dlsym(library_, name) : nullptr;
    if (function == nullptr) throw InputError("libcurl is not installed. Debian's package is libcurl4");
    return reinterpret_cast<Function*>(function);
  }

  void* library_ = ::dlopen("libcurl.so.4", RTLD_NOW | RTLD_LOCAL);

 public:
  decltype(curl_easy_init)* init = load<decltype(curl_easy_init)>("curl_easy_init");
  decltype(curl_easy_setopt)* set = load<decltype(curl_easy_setopt)>("curl_easy_setopt");
  decltype(curl_easy_perform)* perform = load<decltype(curl_easy_perform)>("curl_easy_perform");
  decltype(curl_easy_getinfo)* get = load<decltype(curl_easy_getinfo)>("curl_easy_getinfo");
  decltype(curl_easy_strerror)* explain = load<decltype(curl_easy_strerror)>("curl_easy_strerror");
  decltype(curl_easy_cleanup)* cleanup = load<decltype(curl_easy_cleanup)>("curl_easy_cleanup");
};

struct Transfer {
  std::size_t most_bytes;
  const std::stop_token& stop;
  Fetched fetched{};
  bool is_too_long = false;
};

std::size_t take_bytes(char* bytes, std::size_t /*one*/, std::size_t count, void* context) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  transfer.is_too_long = transfer.fetched.body.size() + count > transfer.most_bytes;
  if (transfer.is_too_long) return 0;
  transfer.fetched.body.append(bytes, count);
  return count;
}

int is_stopped(void* context, curl_off_t /*total*/, curl_off_t /*done*/, curl_off_t /*total_sent*/,
               curl_off_t /*sent*/) {
  return static_cast<Transfer*>(context)->stop.stop_requested() ? 1 : 0;
}

}  // namespace

std::optional<Fetched> fetch(const std::string& url, std::int64_t modified_unix_s, std::size_t most_bytes,
                             const std::stop_token& stop) {
  constexpr long kConnectS = 30;
  constexpr long kWholeS = 300;
  constexpr long kMostRedirects = 5;
  static const Curl curl;
  Transfer transfer{most_bytes, stop};
  std::array<char, CURL_ERROR_SIZE> cause{};
  const std::unique_ptr<CURL, decltype(curl.cleanup)> handle(curl.init(), curl.cleanup);
  if (!handle) throw InputError("libcurl cannot start");
  const auto set = [&](CURLoption option, auto value) { curl.set(handle.get(), option, value); };
  set(CURLOPT_URL, url.c_str());
  set(CURLOPT_REDIR_PROTOCOLS_STR, "https");
  set(CURLOPT_NOPROXY, url.starts_with("http:") ? "*" : nullptr);
  set(CURLOPT_FOLLOWLOCATION, 1L);
  set(CURLOPT_MAXREDIRS, kMostRedirects);
  set(CURLOPT_FAILONERROR, 1L);
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CONNECTTIMEOUT, kConnectS);
  set(CURLOPT_TIMEOUT, kWholeS);
  set(CURLOPT_FILETIME, 1L);
  if (modified_unix_s > 0) {
    set(CURLOPT_TIMECONDITION, long{CURL_TIMECOND_IFMODSINCE});
    set(CURLOPT_TIMEVALUE_LARGE, curl_off_t{modified_unix_s});
  }
  set(CURLOPT_ERRORBUFFER, cause.data());
  set(CURLOPT_WRITEFUNCTION, take_bytes);
  set(CURLOPT_WRITEDATA, &transfer);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, is_stopped);
  set(CURLOPT_XFERINFODATA, &transfer);

  const CURLcode result = curl.perform(handle.get());
  if (transfer.is_too_long) throw InputError("it is longer than " + std::to_string(most_bytes) + " bytes");
  if (result != CURLE_OK) throw InputError(cause.front() != 0 ? cause.data() : curl.explain(result));
  long is_unchanged = 0;
  curl.get(handle.get(), CURLINFO_CONDITION_UNMET, &is_unchanged);
  if (is_unchanged != 0) return std::nullopt;
  curl_off_t modified_s = -1;
  curl.get(handle.get(), CURLINFO_FILETIME_T, &modified_s);
  transfer.fetched.modified_unix_s = modified_s;
  return std::move(transfer.fetched);
}

}  // namespace canopy::standalone
