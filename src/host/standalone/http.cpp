#include "standalone/http.h"

#include <curl/curl.h>

#include <algorithm>
#include <array>
#include <regex>

#include "standalone/loaded_library.h"

namespace canopy::standalone {
namespace {

struct Curl {
  LoadedLibrary library{"libcurl.so.4", "libcurl4"};
  decltype(curl_easy_init)* init = library.find<decltype(curl_easy_init)>("curl_easy_init");
  decltype(curl_easy_setopt)* set = library.find<decltype(curl_easy_setopt)>("curl_easy_setopt");
  decltype(curl_easy_perform)* perform = library.find<decltype(curl_easy_perform)>("curl_easy_perform");
  decltype(curl_easy_getinfo)* get = library.find<decltype(curl_easy_getinfo)>("curl_easy_getinfo");
  decltype(curl_easy_header)* header = library.find<decltype(curl_easy_header)>("curl_easy_header");
  decltype(curl_easy_strerror)* explain = library.find<decltype(curl_easy_strerror)>("curl_easy_strerror");
  decltype(curl_easy_cleanup)* cleanup = library.find<decltype(curl_easy_cleanup)>("curl_easy_cleanup");
  decltype(curl_getdate)* parse_date = library.find<decltype(curl_getdate)>("curl_getdate");
  decltype(curl_slist_append)* append = library.find<decltype(curl_slist_append)>("curl_slist_append");
  decltype(curl_slist_free_all)* free_list =
      library.find<decltype(curl_slist_free_all)>("curl_slist_free_all");
};

const Curl& curl() {
  static const Curl loaded;
  return loaded;
}

}  // namespace

// A handle of libcurl's, with the settings that every request has.
class Transfer {
 public:
  Transfer(const std::string& url, std::size_t most_bytes, long most_s, std::stop_token stop)
      : most_bytes_(most_bytes), stop_(std::move(stop)) {
    constexpr long kConnectS = 30;
    if (!handle_) throw InputError("libcurl cannot start");
    set(CURLOPT_URL, url.c_str());
    set(CURLOPT_NOPROXY, url.starts_with("http:") ? "*" : nullptr);
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_QUICK_EXIT, 1L);  // a stop does not wait for a name server
    set(CURLOPT_CONNECTTIMEOUT, kConnectS);
    set(CURLOPT_TIMEOUT, most_s);
    set(CURLOPT_ERRORBUFFER, cause_.data());
    set(CURLOPT_WRITEFUNCTION, take_bytes);
    set(CURLOPT_WRITEDATA, this);
    set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_XFERINFOFUNCTION, is_stopped);
    set(CURLOPT_XFERINFODATA, this);
  }

  CURL* handle() const { return handle_.get(); }
  void set(CURLoption option, auto value) { curl().set(handle(), option, value); }
  void add_header(const char* line) {
    headers_.reset(curl().append(headers_.release(), line));
    set(CURLOPT_HTTPHEADER, headers_.get());
  }

  // The answer's body.
  std::string perform() {
    body_.clear();
    const CURLcode result = curl().perform(handle());
    if (is_too_long_) throw InputError("it is longer than " + std::to_string(most_bytes_) + " bytes");
    if (result != CURLE_OK) throw InputError(cause_.front() != 0 ? cause_.data() : curl().explain(result));
    return std::move(body_);
  }

 private:
  static std::size_t take_bytes(char* bytes, std::size_t /*one*/, std::size_t count, void* context) {
    Transfer& self = *static_cast<Transfer*>(context);
    self.is_too_long_ = self.body_.size() + count > self.most_bytes_;
    if (self.is_too_long_) return 0;
    self.body_.append(bytes, count);
    return count;
  }

  static int is_stopped(void* context, curl_off_t /*total*/, curl_off_t /*done*/, curl_off_t /*total_sent*/,
                        curl_off_t /*sent*/) {
    return static_cast<Transfer*>(context)->stop_.stop_requested() ? 1 : 0;
  }

  std::size_t most_bytes_;
  std::stop_token stop_;
  std::string body_;
  bool is_too_long_ = false;
  std::array<char, CURL_ERROR_SIZE> cause_{};
  std::unique_ptr<curl_slist, decltype(Curl::free_list)> headers_{nullptr, curl().free_list};
  std::unique_ptr<CURL, decltype(Curl::cleanup)> handle_{curl().init(), curl().cleanup};
};

bool is_safe_url(const std::string& url) {
  static const std::regex safe(R"((https://|http://(localhost|127\.0\.0\.1|\[::1\])(:\d+)?/).+)");
  return url.size() <= 2000 && std::regex_match(url, safe);
}

std::optional<Fetched> fetch(const std::string& url, std::int64_t modified_unix_s, std::size_t most_bytes,
                             const std::stop_token& stop) {
  constexpr long kWholeS = 300;
  constexpr long kMostRedirects = 5;
  Transfer transfer(url, most_bytes, kWholeS, stop);
  transfer.set(CURLOPT_REDIR_PROTOCOLS_STR, "https");
  transfer.set(CURLOPT_FOLLOWLOCATION, 1L);
  transfer.set(CURLOPT_MAXREDIRS, kMostRedirects);
  transfer.set(CURLOPT_FAILONERROR, 1L);
  transfer.set(CURLOPT_FILETIME, 1L);
  if (modified_unix_s > 0) {
    transfer.set(CURLOPT_TIMECONDITION, long{CURL_TIMECOND_IFMODSINCE});
    transfer.set(CURLOPT_TIMEVALUE_LARGE, curl_off_t{modified_unix_s});
  }
  std::string body = transfer.perform();
  long is_unchanged = 0;
  curl().get(transfer.handle(), CURLINFO_CONDITION_UNMET, &is_unchanged);
  if (is_unchanged != 0) return std::nullopt;
  curl_off_t modified_s = -1;
  curl().get(transfer.handle(), CURLINFO_FILETIME_T, &modified_s);
  return Fetched{std::move(body), modified_s};
}

Poster::Poster(const std::string& url, const std::vector<const char*>& headers, const std::stop_token& stop) {
  constexpr std::size_t kMostBytes = 1 << 16;
  constexpr long kWholeS = 60;
  transfer_ = std::make_unique<Transfer>(url, kMostBytes, kWholeS, stop);
  for (const char* line : headers) transfer_->add_header(line);
}

Poster::~Poster() = default;

Reply Poster::post(std::string_view body) {
  constexpr std::size_t kQuotedBytes = 200;
  transfer_->set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  transfer_->set(CURLOPT_POSTFIELDS, body.data());
  Reply reply;
  reply.text = transfer_->perform().substr(0, kQuotedBytes);
  std::erase_if(reply.text, [](char letter) { return letter < ' ' || letter > '~'; });
  curl().get(transfer_->handle(), CURLINFO_RESPONSE_CODE, &reply.status);
  curl_header* date = nullptr;
  if (curl().header(transfer_->handle(), "Date", 0, CURLH_HEADER, -1, &date) == CURLHE_OK) {
    if (const std::time_t unix_s = curl().parse_date(date->value, nullptr); unix_s > 0) reply.unix_s = unix_s;
  }
  return reply;
}

}  // namespace canopy::standalone
