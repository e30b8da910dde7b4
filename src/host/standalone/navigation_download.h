// Keeps the navigation file fresh from a web address. Only a file that serves at least as well replaces it.
#pragma once

#include <stop_token>

#include "recording/description.h"

namespace canopy::standalone {

// Throws InputError unless it is a safe address with known placeholders.
void check_navigation_url(const std::string& url);

class NavigationDownload {
 public:
  // In `url`, {year} and {day} stand for the year and the day of the year, in three digits.
  NavigationDownload(std::string url, std::filesystem::path file)
      : url_(std::move(url)), file_(std::move(file)) {}

  // Whether it has replaced the file. Throws InputError, and then leaves the file as it was.
  bool refresh(double unix_s, const std::stop_token& stop);
  // Refreshes now and then by the wall clock, until it is stopped.
  void run(const recording::Warn& warn, const std::function<void()>& on_new_file,
           const std::stop_token& stop);

 private:
  bool take(const std::string& address, double unix_s, const std::stop_token& stop);

  std::string url_;
  std::filesystem::path file_;
  std::pair<std::string, std::int64_t> taken_;  // the address of the file, and its time by that server
};

}  // namespace canopy::standalone
